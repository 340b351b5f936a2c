# A clean restart of all nodes put the cluster back at version 1

**State:** fixed. a952c4fe has it.

**Found by:** two model-run outside tests, of the operator's tools and of the record of promises.

**How it showed:** with an external etcd, all nodes got SIGTERM and were started again. Later lessons left no attendance and no event, and mutes were refused. A starting node also answered reads without `may_publish` and `waiting`.

**Cause:** the version was stored only in the relays' entries, which a clean stop deletes. And the API let reads in before the node had read the registry.

**Fix:** every write or deletion of an entry also puts a key `versions/N`, in the same transaction. Those keys are never deleted, and a starting node takes the highest. It answers no call until then.
A store with rooms, no entry and no such key starts at version 2, since only a952c4fe empties the registry in that way.

**Test:** `TestTheVersionOutlastsEveryRelay` and `TestOnlyAnEmptyStoreStartsAtTheNewestVersion` in `internal/store`, and `TestAStartingNodeAnswersNoRead` in `internal/control/api`.

**Cost:** a cluster of a952c4fe that was never raised, and is stopped whole for this upgrade, comes back at version 2. It can still roll back to a952c4fe, but not further. One that has already fallen to version 1 stays there until it is raised.

**What failed:** on paper, looking for attendance or a room of version 2 as proof. A cluster whose rooms are booked but unused has neither.
