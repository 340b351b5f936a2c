# A lesson's erasure left the waits and refusals before it

**State:** fixed.

**Found by:** a model tester.

**How it showed:** 44 s of a child's wait and another's refused join stayed in the room's report.

**Cause:** they were stamped with the lesson before, and a lesson's job took by time only what named no lesson.

**Fix:** within its period, the job also takes from an earlier lesson's parts each wait and refusal, and all of anyone who only waited. That covers the files of version 0.7 too.

**Test:** `TestALessonsErasureTakesWaitsAndRefusalsThatNameTheLessonBefore` in `internal/egress/report`.

**Cost:** none.

**What failed:** taking every entry of the period would take the last class's own leaves, which come just after its end.
