# A lesson's erasure took waits and refused joins from an earlier lesson

**State:** fixed.

**Found by:** a model tester, of [the one filter](../one-filter.md).

**How it showed:** a room had two lessons and was deleted. The second lesson's erasure took another child's refused join from the first one's report, as version 0.7 does too. It also took a child's wait in the middle of that lesson, which 0.7 does not.

**Cause:** a deleted room has no visits, so its lesson's job ran from 12 hours before that lesson until now. [Another fix](lesson-erasure-leaves-a-wait.md) had let such a job reach into parts that name an earlier lesson.

**Fix:** the room's reports, which outlast it, give the end of the lesson before and of this one. A job that still begins before an earlier lesson, as those of 0.7 do, takes from that lesson's part only what follows its last sample.
The second half was written first, in the belief that the refusal named its lesson. Its test passed and the real case still failed, since a refusal names none.

**Test:** `TestADeletedRoomsReportsPartItsLessonsTimes` in `internal/control/api`, and `TestALessonsErasureInADeletedRoomSparesWhatWasWithinAnEarlierLesson` in `internal/egress/report`.

**Cost:** such an erasure reads two reports first, for at most 2 s. If they cannot be read, it is as wide as before. If all who were in the lesson at its end have been erased as members, a refusal in that end stays.
