# Tests of a cut-off owner failed when the second standby took the room

**State:** fixed. It was in the tests alone.

**Found by:** a model tester, with six copies under `-race` on four busy cores.

**How it showed:** "the room went to n2, not to its standby n1". With ten copies on four cores, the second standby won 1 of 67 takeovers, and 3 of 67 on a952c4fe. Each came as the store returned from an election of over 2 s.

**Cause:** both standbys may write, and the store lets one have the room. The tests followed only the first.

**Fix:** after an owner fails, `awaitSuccessor` takes either standby and no other node. The tests of a drain, and of a complaint to the first standby, still require the first.

**Test:** the eight that use it pass as they are, and also with a build in which only the second standby acts.

**Cost:** no test on real processes shows that the second standby waits for the first. The planner's tests do.

**What failed:** on paper, draining the third node. One of the tests needs it to be ready. A session with the second standby beforehand was refused, since only the first lets a client open one by itself.
