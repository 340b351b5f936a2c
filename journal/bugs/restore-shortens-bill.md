# A restore repeats a bill with shorter visits

**State:** open. No fix is possible.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a backup from 5 s into a lesson of 30 s was restored into a new store. `lesson.ended` came again under its ID, with visits of 5 s that were marked `estimated`.

**Cause:** two histories give the new store the same file: one in which the first cluster died at the backup, and one in which it finished the lesson and billed it. In the first, the short bill is the only one, so it must be sent.

**Fix:** none. The repeat has the same ID, so a receiver that got the true bill keeps it. Restoring a later backup corrects the attendance.

**Test:** `TestARestoreEndsOnlyTheLessonThatWasRunning` in `internal/store/room` checks the ID and the mark. `TestARestoreRepeatsABillAsItWas` beside it is expected to fail.

**Cost:** none.

**What failed:** on paper, sending nothing, which loses the only bill.
