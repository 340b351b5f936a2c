# One lesson's report lists every lesson that its room has kept

**State.** Open.

**Found by.** [A model tester](../testers-of-one-archive.md), on real processes with SeaweedFS.

**How it showed.** In a room with 1,000 lessons of that day, the last one's report took 191 ms, and 34 ms in a room with one. The node allocated 17 MB against 0.5. The goal is a factor of two.

**Cause.** A report's `lessons` has every period that is kept, and a part's name begins with its time, not its lesson. So each report lists the room's folder of every day.
`report-days` bounds that: a room with four lessons a day has 120 to list.

**Test.** `TestALessonsReportListsNoEarlierLesson` in `internal/egress/report` is expected to fail.

**What might fix it.** With `?lesson=`, list only the lesson's own days, and leave the other periods out of `lessons`. That changes the answer, and does nothing for lessons of one day. It was not tried.
