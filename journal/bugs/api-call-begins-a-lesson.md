# A call of the API began a lesson that nobody held

**State:** fixed.

**Found by:** two model testers, on real processes with no fault.

**How it showed:** the backend called `end`, and at once took the next student out of the waiting room. Everyone had been sent out, and nobody joined. A second `lesson.ended` came with one empty visit, in 8 of 8 rooms.

**Cause:** the record lists clients until their owner's next write. `trackAdmission` began a visit for one of them whenever any visit was open or under 15 s old, even one that `end` had cut. `replay` then made a lesson of it. A new role just after `end` did the same.

**Fix:** an admission or a new role begins a visit only if a tutor's or a student's was open and uncut before the change, and the change is no `end`. Otherwise the member's first packet begins it.
The record may lag, and show a class that left long ago. That [has a rule of its own](join-announced-in-the-last-lesson.md).

**What failed:** at first such a visit only started no lesson. With no packet it moved its lesson's end to the admission, and with packets its leave named another lesson than its join, in 2 of the model's 1,500 seeds.

**Cost:** one more write by the owner for an admission within 15 s after the class has left.

`Track` also dates no change before the start of an unfinished visit. By a clock that was behind, an `end` could leave an admission after it, as a lesson of its own.

**Tests:** `TestAClockThatIsBehindLeavesNoAdmissionAfterItsLessonsEnd`, `TestNewRolesThatNoOwnerHasObservedKeepTheLessonAndItsBill`, `TestNoCallOfTheAPIBeginsALesson` and `TestAnAdmissionThatALaggingRecordLetsThroughBeginsNoLesson` in `internal/store/room`.
