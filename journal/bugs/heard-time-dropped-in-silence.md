# Heard time left a book with no bill and no word

**State:** fixed.

**Found by:** a model that reviewed the code, and a model tester on real processes of f56a07b1.

**How it showed:** the store returned to a snapshot from before a room was made. Three books had 30 s of its lesson, and after the start none had. No bill came, and no line of the log named the room. A deleted room and a damaged page did the same.

**Cause:** a missing room, and a page that could not be read, counted as a verdict on the spans.

**Fix:** [ledgers](../rollbacks.md) bill a room that the snapshot lacks. What still cannot be billed safely is [doubtful](../lives.md): it is logged, and `AttendanceInDoubt` fires.

**Cost:** no write.

**Tests:** `TestAnOwnersTimeInARoomThatLeftNoRemainsIsDoubtful`, `TestTimeBehindADamagedPageIsDoubtful` and `TestAnOrdinaryDeletionLeavesNothingDoubtful` in `internal/control/bills`.
