# The raise to version 4 could bill a wait that 0.6 had stored

**State:** fixed.

**Found by:** [a model tester](../testers-of-reads-beside-successions.md), in an upgrade with a rollback.

**How it showed:** a student waited for under 15 s while 0.6 wrote the room, and the lesson ran on past the raise. The wait became a visit of its own, between the two real ones.

To show it, upgrade one of four nodes, begin lessons, and roll that node back. Have students wait for 8 s. Upgrade all, that node last and with a stop of 6 s, and raise the version at once.
That billed 3 of 22 students in two runs. With the raise 22 s later it billed none of 16, and with the fix none of 32.

**Cause:** [a short gap](../books.md#gaps-near-the-limit) between two visits is billed unless one of them shows a bar, and 0.6 keeps no such sign. The rule passes over visits with no lesson, but the raise gives the running lesson's visits one.
Any book that still had the earlier visit then billed the gap. By the timing, that was the book which the node had left on its disk at the rollback.

**Fix:** `NameLessons` marks each visit of a lesson that runs at the raise as one that may follow a wait. The gaps before those are never billed late, as at version 3.

**Test:** `TestAWaitUnderTheEarlierReleaseIsNoShortGap` in `internal/store/room`.
