# A bill that was not yet delivered is lost in a return to a snapshot

**State:** open.

**Found by:** the notes' builder, on paper. [A model tester](../testers-of-noted-bills.md) showed it on three nodes with an external etcd.

**How it showed:** three lessons began after the snapshot. The receiver answered 503 from their end, all nodes were killed 1 s later, and the store was put back. None was ever billed, or shown in attendance. It was the same with 30 s before the kill. Without the return, all were billed in full.

**Cause:** the event was only in the lost history, which is [taken to have sent](../rollbacks.md#the-rule) each of its bills. A note says that a bill was tried, not that it arrived.
The notes widened this: the build before them billed the case of 1 s from the books.

**Test:** `TestABillThatTheReceiverRefusedOutlastsAReturnToASnapshot` in `internal/control/bills` is expected to fail.

**Options,** on paper: noting a bill only after its answer bills it twice if the kill comes between. To close it, the disk keeps each bill's ID and body until the receiver has taken it, and the next process sends it again. An erasure must then reach that file.
