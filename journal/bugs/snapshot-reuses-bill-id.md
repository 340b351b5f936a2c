# After a snapshot, a new lesson was billed under an old lesson's ID

**State:** fixed, however quick the restart. A node that is younger than a lesson, and has heard nothing of it, now ends it at the first join, with no need of a stop. a952c4fe has it.
Open if the first to join is a client that missed its lesson's end. It looks like one that returns after a plain restart, through which a lesson must keep its one bill.

What remains is [an assumption](../assumptions.md#bills-once-every-copy-is-gone).

**Found by:** a model tester.

**How it showed:** the store was put back to a snapshot, and the next lesson's `lesson.ended` had an ID that the receiver had seen, so it passed for a repeat.

**Cause:** the snapshot held a running lesson, which had since been billed. Nobody had watched its visits end, so they were estimated up to the restart, and the next join continued them.

**First fix:** a starting node notes if the store has had no word of lessons for 15 s. A lesson from before then ends at the first join, unless one of its own clients is back. A client that is back shows that the lesson never ended.
At cluster version 3, visits also end where that word ceased, which by itself ends the lesson. The first rule covers snapshots of version 2.

**Test:** `TestALessonFromBeforeAStopTakesInNoNewOne` in `internal/store/room`, and `TestADiskShowsUntilWhenItsLessonRanAndTakesNoLaterOneForIt` in `internal/node`.
`TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID` is there too. `TestAClientThatMissedItsLessonsEndIsNotBilledUnderItsID` is expected to fail.

**Cost:** after all of a lesson's relays have restarted, it is billed in two parts if the first to return has reloaded. Each visit is still in one bill.

**What failed:** on paper, naming a bill after its last visit. A restored backup would then bill the earlier visits twice.
Also on paper, taking a store with no word of lessons for one that has just stopped. A snapshot of a952c4fe would then lose a bill, where an upgrade now only splits one.
