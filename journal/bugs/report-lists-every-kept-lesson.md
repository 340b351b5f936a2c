# One lesson's report lists every lesson that its room has kept

**State.** Fixed.

**Found by.** [A model tester](../testers-of-one-archive.md), on real processes with SeaweedFS.

**How it showed.** In a room with 1,000 lessons of that day, the last one's report took 191 ms, and 34 ms in a room with one. The node allocated 17 MB against 0.5. The goal is a factor of two.

**Cause.** A report's `lessons` has every period that is kept, and a part's name begins with its time, not its lesson. So each report lists the room's folder of every day.
`report-days` bounds that: a room with four lessons a day has 120 to list.

**Test.** `TestALessonsReportListsNoEarlierLesson` in `internal/egress/report`.

**Fix.** Names begin with times, so a lesson's report and its link list only from just before the lesson: `archive.ListingFrom`. `lessons` then starts there too.
No clock can hide a file. A session's folder is never dated before its lesson, and a part that begins earlier gets a name that sorts last. A part that names no lesson is now written after 30 s, so few need that.

**Not chosen.** A folder for each lesson would make old lessons as cheap, but a node of 0.6 could not read it during an upgrade.
