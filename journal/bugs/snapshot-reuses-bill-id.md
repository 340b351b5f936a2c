# After a snapshot, a new lesson was billed under an old lesson's ID

**State:** fixed, if the cluster starts again over 15 s after the snapshot. a952c4fe has it.
Open for a quicker restart, if a call ended the lesson in those seconds. A node then finds the same store as after a plain restart, through which a lesson must keep its one bill.

**Found by:** a model tester.

**How it showed:** the store was put back to a snapshot, and the next lesson's `lesson.ended` had an ID that the receiver had seen, so it passed for a repeat.

**Cause:** the snapshot held a running lesson, which had since been billed. Nobody had watched its visits end, so they were estimated up to the restart, and the next join continued them.

**Fix:** a starting node notes if the store has had no word of lessons for 15 s. A lesson from before then ends at the first join, unless one of its own clients is back. A client that is back shows that the lesson never ended.
At cluster version 3, visits also end where that word ceased, which by itself ends the lesson. The first rule covers snapshots of version 2.

**Test:** `TestALessonFromBeforeAStopTakesInNoNewOne` in `internal/store/room`, and `TestADiskShowsUntilWhenItsLessonRanAndTakesNoLaterOneForIt` in `internal/node`.
`TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID` and `TestAShortStopThatPassesForALongOneLeavesOneBill` in `internal/store/room` are expected to fail.

**Cost:** after the whole cluster was down that long, a lesson is billed in two parts if the first to return has reloaded. Each visit is still in one bill, and everyone was away for long enough to end a lesson.
A store of a952c4fe has no word of lessons, so a stop of all nodes in that upgrade counts as long.

**What failed:** on paper, naming a bill after its last visit. A restored backup would then bill the earlier visits twice.
Also on paper, taking a store with no word of lessons for one that has just stopped. A snapshot of a952c4fe would then lose a bill, where an upgrade now only splits one.
