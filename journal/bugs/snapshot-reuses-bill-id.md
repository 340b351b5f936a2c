# After a snapshot, a new lesson was billed under an old lesson's ID

**State:** fixed, if the cluster starts again over 15 s after the snapshot. Open for a quicker restart, which no test plays. a952c4fe has it.

**Found by:** a model tester.

**How it showed:** the store was put back to a snapshot, and the next lesson's `lesson.ended` had an ID that the receiver had seen, so it passed for a repeat.

**Cause:** the snapshot held a running lesson, which had since been billed. Nobody had watched its visits end, so they were estimated up to the restart, and the next join continued them.

**Fix:** a starting node notes if the store has had no word of lessons for 15 s. A lesson from before then ends at the first join, unless one of its own clients is back. A client that is back shows that the lesson never ended.
At cluster version 3, visits also end where that word ceased, which by itself ends the lesson. The first rule covers snapshots of version 2.

**Test:** `TestALessonFromBeforeAStopTakesInNoNewOne` in `internal/store/room`, and `TestADiskShowsUntilWhenItsLessonRanAndTakesNoLaterOneForIt` in `internal/node`.

**Cost:** after the whole cluster was down that long, a lesson is billed in two parts if the first to return has reloaded. Each visit is still in one bill.
A store of a952c4fe has no word of lessons, so a stop of all nodes in that upgrade counts as long.

**What failed:** on paper, naming a bill after its last visit. A restored backup would then bill the earlier visits twice.
