# One bit in the key of the sweep's mark passed the check

**State.** Fixed.

**Found by.** A model-run outside test of the store.

**How it showed.** After the next sweep, reads missed an acknowledged budget, or all nodes exited.

**Cause.** Any record with no value passed.

**Fix.** Only the four kinds of key that `layout.IsMark` names may have none. A changed receipt can keep such a name, and a sweep might then delete nothing on
that member alone. So that deletion comes with a put, and makes a revision everywhere.

**Test.** `TestDamageThatNoChecksumCoversIsFound`, `TestDroppingReceiptsMakesARevisionEvenWhereItFindsNone`.

**Cost.** One more key in each step of a sweep.

**What failed.** Giving the marks a value would leave the old ones empty. A changed fence or receipt could still decide a write that was planned before it was
written and is applied after the start. That takes a call in flight at the kill, and a bit in that very record.
