# A restore repeats a bill with shorter visits

**State:** no fix is possible, so it is [an assumption](../assumptions.md#bills-once-every-copy-is-gone).

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a backup from 5 s into a lesson of 30 s was restored into a new store. `lesson.ended` came again under its ID, with visits of 5 s that were marked `estimated`.

**Cause:** two histories give the new store the same file: one in which the first cluster died at the backup, and one in which it finished the lesson and billed it. In the first, the short bill is the only one, so it must be sent.

**Fix:** none. The repeat has the same ID, so a receiver that got the true bill keeps it. Restoring a later backup corrects the attendance.

**Test:** `TestARestoreEndsOnlyTheLessonThatWasRunning` in `internal/store/room` checks the ID and the mark. `TestARestoreRepeatsABillAsItWas` beside it is expected to fail.

**Cost:** none.

**What failed:** on paper, each other thing that the new store could send. Nothing, or an event of another type, loses the only bill in the first history, for a receiver that follows the manual. Another ID bills the visits twice in the second.
The first cluster could make the bodies equal by ending each lesson at every backup. Then a read would write to every running room, an hourly backup would split each bill, and a copy of a disk would still differ.
