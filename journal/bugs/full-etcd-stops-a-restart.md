# A node cannot start while an external etcd is at its quota

**State:** open. The node now says why, and still serves nothing.

**Found by:** a model that read etcd's source, and a model tester.

**How it showed:** a restarted node served no read and no backup, and its `/readyz` said that the store had no quorum. Running nodes served both, and lessons went on.

**Cause:** there were two. Reading the store's label had a put in the branch that would not run, and a full etcd refuses that. And a node joins by writing its entry.

**Fix:** the label is now read with no put, and `/readyz` names the quota. The node joins by itself once etcd has space. docs/store.md gives the size and the remedy.

**Test:** `TestANodeStartsAndReadsBesideAnEtcdThatRefusesEveryPut` in `internal/store`. `TestANodeThatStartsBesideAFullEtcdSaysSoAndJoinsOnceThereIsSpace` in `internal/node` expects the read to fail.

**Cost:** none.

**What failed:** the label's fix alone, which was the tester's guess. The API answers only once peers have confirmed the node's clock, and they know it by its entry. Joining under the last process's entry was not built: peers would take it for that process, with its rooms.
