# Tests of a cut-off owner failed when the second standby took the room

**State:** fixed in the three tests that cut off a member of the store. It was in the tests alone.

**Found by:** a model tester, with six copies under `-race` on four busy cores.

**How it showed:** "the room went to n2, not to its standby n1". With ten copies on four cores, the second standby won 1 of 67 takeovers, and 3 of 67 on a952c4fe. Each came as the store returned from an election of over 2 s.

**Cause:** both standbys may write, and the store lets one have the room. The tests followed only the first.

**Fix:** `cutOffOwner` follows whichever has won. Other tests still require the first standby.

**Test:** the three pass as they are, and also with a build in which only the second standby acts.

**Cost:** none. Two tests that pause or restart the owner still expect the first standby, and could fail in the same way.

**What failed:** on paper, draining the third node. One of the tests needs it to be ready.
