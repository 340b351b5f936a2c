# A restore stopped at one room that the cluster was too old for

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** Of 520 rooms, one used a feature of version 4. The command said that it had stopped after 0 rooms, had stored 499, and never sent the last 20.

**Cause.** That room's refusal failed its page, after the others were stored.

**Fix.** The page is finished, and its refusal names the rooms and counts the others. The command goes on, and exits 1 at the end. A success with a new field was rejected, since earlier callers would not have seen it.

**Test.** `TestARestoreGoesOnPastARoomThatTheClusterIsTooOldFor`.

**Cost.** None.
