# A repeated restore barred the erasure of lessons

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A backup of 0.6 was restored twice. A lesson from between the two was refused, as one from before cluster version 4.

**Cause.** Each call set the counter's `Since` to the present.

**Fix.** Only the first call for a backup does.

**Test.** `TestAnotherStoresBackupMakesErasuresWaitForTheOperatorOnce`.

**Cost.** None.
