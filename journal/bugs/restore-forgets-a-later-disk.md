# After a restore, an erasure was done while a spool had the child

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A recorder began after the backup, and stopped with a lesson in its spool. After a rebuild, that room's erasure was `done`. Two testers found it.

**Cause.** A restore knew only the backup's holders.

**Fix.** The first restore of another store's backup lists `unknown-holders`, in the transaction that begins its wait for relays. So does a relay that finds that the store has gone back, as to a snapshot: that case was found by reading. Only the operator forgets it. The command and each pending erasure say how. See [the design](../disks-and-jobs.md).

**Test.** `TestAnotherStoresBackupMakesErasuresWaitForTheOperatorOnce` and `TestAStoreThatHasGoneBackMakesErasuresWaitForTheOperator` in `internal/store`, and both models of holders.

**Cost.** One more step in every rebuild. Until it, erasures are applied and stay `pending`, and no job is dropped.
