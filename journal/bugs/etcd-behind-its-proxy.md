# Behind etcd's own proxy, every watch and page was refused

**State:** fixed. It came with the check of [an etcd's cluster ID](one-endpoint-from-a-snapshot.md), and 4f52032 does not have it.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** with `etcd grpc-proxy` as the endpoint, all nodes were ready, but no watch ran, and `rooms list` and `backup` failed.

**Cause:** before a watch, a page or a compaction, a node asks the endpoint for the store's label. The proxy answered that read from its cache, with no cluster ID, so it passed for another store.

**Fix:** the label is read in a transaction, which the proxy always passes on. No other read without a quorum goes outside one.

**Test:** `TestWatchesAndPagesPassEtcdsCachingProxy` in `internal/store`. The case was run again with the proxy of etcd 3.4.16.

**Cost:** none.

**What failed:** on paper, letting an answer with no cluster ID pass. A cached one shows nothing of the etcd that is behind the proxy now.
