# A node served nothing if it started while an external etcd was at its quota

**State:** fixed. It serves reads of rooms, and backups. It carries no lesson until etcd has space, since no lesson can begin without a write.

**Found by:** a model that read etcd's source, and a model tester.

**How it showed:** a restarted node served no read and no backup, and its `/readyz` said that the store had no quorum. Running nodes served both, and lessons went on.

**Cause:** there were two. Reading the store's label had a put in the branch that would not run, and a full etcd refuses that. And a node joins by writing its entry. Its API answered only once peers had confirmed its clock, and they know it by that entry.

**Fix:** the label is read with no put, and `/readyz` names the quota. While the quota alone keeps a node from registering, it answers the four calls that need no time of day, to an API key. It joins by itself once etcd has space.

**Test:** `TestANodeStartsAndReadsBesideAnEtcdThatRefusesEveryPut` in `internal/store`, and `TestANodeThatStartsBesideAFullEtcdSaysSoAndJoinsOnceThereIsSpace` in `internal/node`.

**Cost:** none. Tokens, attendance and reports still need a node that has joined.

**What failed:** the label's fix alone, which was the tester's guess. Joining under the last process's entry was not built: peers would take it for that process, with its rooms.
