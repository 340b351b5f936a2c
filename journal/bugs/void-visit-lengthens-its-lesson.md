# A stored void visit lengthened its lesson

**State:** fixed. No release had it.

**Found by:** a tester (a model), on real processes.

**How it showed:** on 57ca6be4, students were admitted as an outage of the store ended, 21 s after their tutors had left. c6060cf4 then opened those disks, and restored that backup.
In 8 of 8 rooms, both ways, the lesson's `ended` had moved from the tutor's leave to the admission, and no longer agreed with its bill. A repeat of that bill after damage would have had the later time too. No visit was lost or changed.

**Cause:** [the fix that made `Void` needless](join-announced-in-the-last-lesson.md) deleted the mark's readers along with its writer. Stored visits still have it.

**Fix:** the mark is read again, and a restore keeps it. Nothing sets it. No rule can replace it, since a join that never connects also leaves an empty visit, and that one does move its lesson's end.

**Cost:** one field.

**Test:** `TestAStoredVoidVisitLengthensNoLesson` in `internal/store/room`. On real processes, 0 of 8 rooms now differ.
