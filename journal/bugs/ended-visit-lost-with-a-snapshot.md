# A visit that ended in a running lesson loses its time since the snapshot

**State:** open. It was stated as an assumption, but a design can close it.

**Found by:** [a model tester](../testers-of-rollbacks-and-erasures.md), and shown again by [another](../testers-of-noted-bills.md), on three nodes with an external etcd.

**How it showed:** a student stayed for 15 s, and the snapshot was taken after 5. The tutor stayed until all nodes were killed. After the return, the student was billed 4 s, in three rooms of three. Without the return it was 15 s.

**Cause:** a book drops a span once the store has its visit, though no bill has it yet.

**Test:** `TestAVisitThatEndedInARunningLessonOutlastsAReturnToASnapshot` in `internal/control/bills` is expected to fail.

**Options,** on paper: books keep such spans until their lesson is billed. [That has a cost](../rollbacks.md#costs-and-limits) in every lesson.
