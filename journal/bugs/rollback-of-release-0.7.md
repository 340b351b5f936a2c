# The upgrade of a cluster that had been rebuilt refused attendance

**State:** fixed before it was released.

**Found by:** a model tester, in 2 of 2 upgrades.

**How it showed:** upgraded nodes answered 503, as of a store that has gone back, until a minute after the last node was upgraded.

**Cause:** release 0.7 notes a rollback after every rebuild, and keeps it for good. New nodes waited for every relay to answer it, which an old one cannot.

**Fix:** only a rollback that a node with a ledger has noted starts a recovery. An old book's late time in an old rollback is doubtful.

**Cost:** none.

**Tests:** `TestARollbackOfRelease07HoldsUpNothingAndBillsNothingTwice`, and `TestTheBookHeartbeatAndRecordsOfRelease07OpenWhole` on a disk that the release wrote. Both are in `internal/control/bills`.
