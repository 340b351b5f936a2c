# A store of one that was killed in its first start never got ready

**State.** Fixed.

**Found by.** A model-run outside test of the store.

**How it showed.** It said `waiting for a leader` at every start.

**Cause.** etcd found a log, and so did not add the member that the log lacked.

**Fix.** A log with nothing committed is removed. A database with entries and no log counts as damaged, so that this never removes data.

**Test.** `TestAStoreOfOneThatWasKilledInItsFirstStartIsFoundedAgain`, `TestAStoreOfOneThatHasLostItsLogIsNotFoundedAgain`.

**Cost.** None.
