# A lesson's report shows the next lesson's people

**State.** Fixed.

**Found by.** A model-run outside test, at a952c4fe.

**How it showed.** A room was deleted and made again at once. The path in the first lesson's `report.ready` listed the people of both.

**Cause.** That period has margins of 1 s and 10 s, for connections that outlast the lesson.

**Fix.** The path has `lesson=true`, which drops connections that ended before the lesson or began after it.

**Test.** `TestALessonsReportHasNothingOfTheLessonsBesideIt`.

**Cost.** A node of version 0.5 ignores the parameter.

**What failed.** Keying parts by the room's creation was not built: it would not part two lessons in one room, nor help with files that exist.
