# A return to a snapshot lost an observer's visit

**State:** fixed.

**Found by:** a model tester, on real processes, in 2 of 2 runs.

**How it showed:** a lesson ran until all nodes stopped, and its bill lacked the observer. Visits also began up to 370 ms after their `member.joined`, and the repeated `lesson.started` had the metadata of the lesson's end.

**Cause:** the recovery left out watchers' spans, the ledger had no open visits, and all of a lesson's events shared one value of metadata.

**Fix:** watchers' spans count beside the class's. The ledger gets each join, and the time of each change of metadata.

**Cost:** no write to the store, and one small entry in a relay's ledger for each join.

**Tests:** `TestALessonOfLostHistoryComesBackWithItsWatchersJoinsAndBookings` in `internal/control/bills`.
