# After a return to a snapshot that no node notices, an erasure was done beside a full spool

**State.** Fixed for a spool that has ever reached its archive.

**Found by.** A model tester, on the real programs.

**How it showed.** A recorder began after a snapshot of the external etcd, and died with a lesson in its spool. The snapshot was restored, and every node started on a new disk. The room's erasure was `done`. With the nodes' own disks it waited for `unknown-holders`.

**Cause.** Only a node's disk [shows the return](../rollbacks.md#a-node-that-cannot-see-the-return).

**Fix.** Each spool [leaves a marker in the archive](../disks-and-jobs.md#markers-of-spools). Before an archive confirms an erasure, the store lists every marked spool that it has no record of.

**What is open.** No place but the spool has a trace of one whose archive was down for its whole life. Nor is the marker read if the snapshot is from before the first recorder, none runs, and the nodes have another archive or none. A relay's disk leaves no marker: if it is the only one from after the snapshot, it shows the return only once it starts.
The bytes of the store, the nodes and the archive are then those of a plain restart. The only rules left are to wait for the operator after every stop of all nodes, or to record nothing until the archive works, which loses lessons.

**Test.** `TestAnErasureWaitsForASpoolThatASnapshotLacks` and `TestOnlyASpoolThatTheStoreHasNoRecordOfIsRecalled`. `TestAnErasureWaitsForASpoolThatLeftNoTrace` is expected to fail.

**Cost.** A listing of the markers for each round of erasures at an archive, and by each recorder each 20 s. Each recorder also has the store check them once a minute. The store keeps a key of about 70 bytes for each spool that has ever left.
