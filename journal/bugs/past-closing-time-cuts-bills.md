# A closing time in the past cut bills short, and invented a lesson

**State:** Fixed. No release has it.

**Found by:** a model tester of fixes.

**How it showed:** a backend ended running lessons by setting `closes` to 6 s before. In 12 rooms of 12, a visit of 9 s was billed as 3 or 4. Seven also got a second `lesson.started` that never ended. In a seeded model, a visit could then be billed twice.

**Cause:** [the new rules of attendance](absences-billed-as-exact.md) barred a visit at `closes`, even if that had been set later. A visit could so end before it began. The replay made it final first, and then started a lesson for its arrival.

**Fix:** a change bars a visit from when it is written. No visit is over before its own end, whichever clock barred it.

**Test:** `TestAttendance` and `TestEveryLessonEndsAndEveryVisitIsBilledOnce` in `internal/store/room`.

**Cost:** none. A visit that began after such a `closes`, and that an outage of the store had kept out of the record, is still not billed.

**What failed:** nothing was tried in vain.
