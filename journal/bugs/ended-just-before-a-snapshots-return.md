# A lesson that was ended just before a return to a snapshot is billed twice

**State:** open. It is what remains of [an old book after a snapshot](old-book-after-a-snapshot.md).

**Found by:** [a model tester](../testers-of-rollbacks-and-erasures.md), on three nodes with an external etcd.

**How it showed:** a relay died, four lessons were ended 5 s later, and all nodes stopped 5 s after that. The store was put back. Each lesson then got a second `lesson.ended`, under another ID, with 10 to 12 s of its 17. With 45 s before the stop, none did.

**Cause:** the dead relay's book has the lesson, and it is [believed](../rollbacks.md) if it reaches to within 15 s of the end of the lost history. A lesson that is left takes that long to end, but one that is ended is billed at once.

**Test:** `TestALessonThatWasEndedJustBeforeAReturnToASnapshotIsBilledOnce` in `internal/control/bills` is expected to fail.

**Options,** on paper: a window of 6 s would only be narrower, and would lose more lessons whose relays all died. To close it, each relay's disk must keep the bills of its last 15 s, and share them after a return.
