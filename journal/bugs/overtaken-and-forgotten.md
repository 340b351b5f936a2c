# An overtaken call passed once its rival had been forgotten

**State.** Fixed.

**Found by.** A model-run outside test of [the refusal of overtaken calls](overtaken-within-its-deadline.md).

**How it showed.** An addition with a deadline lay at a paused node. It was repeated elsewhere, the member was removed, and another member was changed 16 times. The first copy then got 201, and the member was back (3 of 3). After 15 changes it was refused.

**Cause.** A room remembers 16 changes, and one that had been pushed out barred nothing.

**Fix.** The oldest change of a full list stands for all that went before it. It takes the latest of their dates, and is a rival of any call, whatever that changes. The record's format is the same. Nodes of earlier releases do neither.

**Test.** `TestAnOvertakenCallUndoesNothingOnceItsRivalIsForgotten` in `internal/control/api`, and `TestAForgottenChangeStillBarsEarlierCalls` in `internal/store/room`.

**Cost.** A call that waits while a room takes 16 changes, one of them 50 ms or more later than it, may get one `unavailable` though none changed the same thing. With 8 writers who each changed their own member without a pause, that was 19 calls of 837 (2.3%), against none before. That was one run, on busy cores.

**What failed.** Comparing with the oldest entry's own date is not enough, by reasoning: that call may have been held too, and so be dated before the change that it pushed out.
