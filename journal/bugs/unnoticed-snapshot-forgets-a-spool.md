# After a return to a snapshot that no node notices, an erasure is done beside a full spool

**State.** Open.

**Found by.** A model tester, on the real programs.

**How it showed.** A recorder began after a snapshot of the external etcd, and died with a lesson in its spool. The snapshot was restored, and every node started on a new disk. The room's erasure was `done`. With the nodes' own disks it waited for `unknown-holders`.

**Cause.** Only a node's disk [shows the return](../rollbacks.md#a-node-that-cannot-see-the-return).

**Why it is open.** The store and the nodes then have no trace of the spool. A marker of each spool in the archive would be one, and was not built.

**Test.** `TestAnErasureWaitsForASpoolThatASnapshotLacks` is expected to fail.
