# After a snapshot, a new lesson was billed under an old lesson's ID

**State:** fixed if a starting node's disk [shows the return](../rollbacks.md), or 15 s have passed since the snapshot's last packet. It is open otherwise, since that looks like a plain restart, through which a lesson must keep its one bill.
For a time a newcomer ended any lesson that was older than their node, but that [split lessons at plain restarts](reload-in-a-short-stop-splits-a-lesson.md).

What remains is [an assumption](../assumptions.md#bills-once-every-copy-is-gone).

**Found by:** a model tester.

**How it showed:** the store was put back to a snapshot, and the next lesson's `lesson.ended` had an ID that the receiver had seen, so it passed for a repeat.

**Cause:** the snapshot held a running lesson, which had since been billed. Nobody had watched its visits end, so they were estimated up to the restart, and the next join continued them.

**First fix:** a starting node notes if the store has had no word of lessons for 15 s. A lesson from before then ends at the first join, unless one of its own clients is back. A client that is back shows that the lesson never ended.
At cluster version 3, visits also end where that word ceased, which by itself ends the lesson. The first rule covers snapshots of version 2.

**Test:** `TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID` in `internal/store/room`. Its second half, with no disk, is expected to fail.

**What failed:** on paper, naming a bill after its last visit. A restored backup would then bill the earlier visits twice.
Also on paper, taking a store with no word of lessons for one that has just stopped. A snapshot of a952c4fe would then lose a bill, where an upgrade now only splits one.
