# A bill from a full or slow disk is repeated after a return to a snapshot

**State:** open.

**Found by:** [a model tester](../testers-of-noted-bills.md), on three nodes with an external etcd.

**How it showed:** every `data-dir` was filled 1 s before three lessons were ended and billed. All nodes were killed 2 s later, and the store was put back. Each lesson got a second `lesson.ended`, under another ID, with 12 s of its 13.
It was the same with syncs that took 3 s. With syncs of 0.2 s, or without the return, each was billed once.

**Cause:** a bill leaves if [its note](../rollbacks.md#the-last-bills) fails, or takes over a second. The disk then has a book with the lesson running, and no later heartbeat, so the book is believed.

**Test:** `TestABillFromAFullDiskIsNotRepeatedAfterAReturnToASnapshot` in `internal/control/bills` is expected to fail.

**Options,** on paper: hold the bill until some node's disk has its note, as by handing the outbox to another node. With every disk full, bills would then wait in the store. A file that is allocated ahead and written in place would cover most full disks, but no slow one.
