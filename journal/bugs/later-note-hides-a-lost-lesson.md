# The note of a later bill hid a lesson of the lost history

**State:** fixed.

**Found by:** [a model tester](../testers-of-noted-bills.md), on three nodes with an external etcd.

**How it showed:** three lessons ran until all nodes were killed, and the store was put back. Two nodes started, so those bills waited for the third. Each room then had another lesson, and both nodes restarted 2 s after its bill. The first lessons were never billed. With 30 s before the restart, all were.

**Cause:** a room kept only the latest end that [a note](../rollbacks.md#the-design-before) gave. One from after the return said that all of the lost history was billed.

**Fix:** a room keeps the last 16 such ends. Each counts only if it is from before the first relay noticed the return.

**Test:** `TestABillAfterAReturnToASnapshotHidesNoLostLesson` in `internal/control/bills`.
