# One lesson's report lists every lesson that its room has kept

**State.** Fixed.

**Found by.** [A model tester](../testers-of-one-archive.md), on real processes with SeaweedFS.

**How it showed.** In a room with 1,000 lessons of that day, the last one's report took 191 ms, and 34 ms in a room with one. The node allocated 17 MB against 0.5. The goal is a factor of two.

**Cause.** A report's `lessons` has every period that is kept, and a part's name begins with its time, not its lesson. So each report lists the room's folder of every day.
`report-days` bounds that: a room with four lessons a day has 120 to list.

**Test.** `TestALessonsReportListsNoEarlierLesson` in `internal/egress/report`.

**Fix.** Names begin with times, so a lesson's report and its link list only from just before the lesson: `archive.ListingFrom`. `lessons` then starts there too.
No clock can hide a file. Neither a session's folder nor a part sorts before its lesson, and a part that names no lesson sorts by its end.

**Figures.** Three nodes and a recorder used SeaweedFS on four shared cores. The past lessons were copies under names a second apart. These are medians of 35 calls, with the node's allocations. In the last run one lesson took 15 ms and 0.29 MB, and its link 17 ms.

| | One lesson | 1,000, before | 1,000, first fix | 1,000 |
| --- | --- | --- | --- | --- |
| Report | 18 ms, 0.25 MB | 153 ms, 16 MB | 27 ms, 0.87 MB | 15 ms, 0.31 MB |
| Link | 21 ms | 49 ms | 23 ms | 17 ms |

**What failed.** The first fix listed from 40 s before the lesson, and wrote parts that name no lesson every 30 s. That missed the goal in memory, and made 30 times the files for someone who waits.

**Not chosen.** A folder for each lesson would make old lessons as cheap, but a node of 0.6 could not read it during an upgrade.
