# After a snapshot, a new lesson was billed under an old lesson's ID

**State:** fixed for new clients if the starting node's disk [shows the return](../rollbacks.md) or is blank, and for all once 15 s have passed since the snapshot's last packet.
It is open within those 15 s for a client that missed its lesson's end on a blank node, and if every disk has gone back too. Both have the bytes of a plain restart, through which a visit must go on: see [the assumption](../assumptions.md#bills-once-every-copy-is-gone).

**Found by:** a model tester.

**How it showed:** the store was put back to a snapshot, and the next lesson's `lesson.ended` had an ID that the receiver had seen, so it passed for a repeat.

**Cause:** the snapshot held a running lesson, which had since been billed. Nobody had watched its visits end, so they were estimated up to the restart, and the next join continued them.

**First fix:** a starting node notes if the store has had no word of lessons for 15 s. A lesson from before then ends at the first join, unless one of its own clients is back. A client that is back shows that the lesson never ended.
At cluster version 3, visits also end where that word ceased, which by itself ends the lesson. The first rule covers snapshots of version 2.

That [split lessons at plain restarts](reload-in-a-short-stop-splits-a-lesson.md), and was deleted in favour of the disks' heartbeats. So nodes with no disk lost a newcomer's bill again, which 0.7 had not.

**Fix:** [the lesson goes on, and its bill is cut](../rollbacks.md#a-node-with-no-disk).

**Tests:** `TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID` and `TestALessonGoesOnThroughAStopOfNodesWithNoDisks` in `internal/store/room`, and `TestAQuickReturnToASnapshotWithNoDiskLosesNoLaterTime` in `internal/control/bills`. The first's last case, a client that missed the end, is expected to fail.

**What failed:** on paper, naming a bill after its last visit. A restored backup would then bill the earlier visits twice.
Also on paper, taking a store with no word of lessons for one that has just stopped. A snapshot of a952c4fe would then lose a bill, where an upgrade now only splits one.
