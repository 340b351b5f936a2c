# A lesson that was ended just before a return to a snapshot was billed twice

**State:** fixed. It was what remained of [an old book after a snapshot](old-book-after-a-snapshot.md).

**Found by:** [a model tester](../testers-of-rollbacks-and-erasures.md), on three nodes with an external etcd.

**How it showed:** a relay died, four lessons were ended 5 s later, and all nodes stopped 5 s after that. The store was put back. Each lesson then got a second `lesson.ended`, under another ID, with 10 to 12 s of its 17. With 45 s before the stop, none did.

**Cause:** the dead relay's book has the lesson, and it is believed if it reaches to within 15 s of the end of the lost history. A lesson that is left takes that long to end, but one that is ended is billed at once.
No relay had to die for it: if all were killed within 2 s of the bill, every disk still had the lesson.

**Fix:** a node [notes each bill on its disk before it sends it](../rollbacks.md#the-design-before).

**Test:** `TestALessonThatWasEndedJustBeforeAReturnToASnapshotIsBilledOnce` in `internal/control/bills` has 32 cases, of which 13 fail without the notes.

A model ran the tester's case on three real nodes, with four lessons. The build before billed all four again. With the notes none was, in one run with all nodes killed 5 s after the end, and one with 1 s.
