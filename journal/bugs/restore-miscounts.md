# `restore` counted rooms that it had restored as kept

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** A node was paused for 3 s in a restore of 20,000 rooms. The command said that 500 were kept, though their tokens were void.

**Cause.** The command carried its count over `pending`, but an `unavailable` try may have stored rooms too, and has no count.

**Fix.** Each page's tries share a random `run`. A restored room remembers it among its calls, and the node counts by that. The command's own carrying is gone.

**Test.** `TestARestoreCountsTheRoomsOfATryWhoseAnswerWasLost`.

**Cost.** A node of an earlier release ignores `run`, so the new command's count is right only at upgraded nodes.
