# The return of a dead store's machine ended the rebuilt store of one

**State:** fixed. It came with [another fix](node-serves-its-own-store.md), and was never released.

**Found by:** a model-run outside test of the store.

**How it showed:** n1 held the only member, and died. The store was rebuilt on n2 and restored. When n1 booted, n2 exited at every start, and told the operator to join n1's store, which lacked every change since (4 of 4 runs).

**Cause:** a store of one yielded to any stranger whose store answered. A leftover store of one always answers.

**Fix:** it yields only while it holds no room, to a relay and to raft's members alike. A node exits although its own store answers once most of the relays that this lists, and at least two, have one other store (`Cluster.isDeserted`).

**Test:** `TestTheReturnOfAnEarlierStoreOfOneEndsThatNodeAndNotTheRebuiltStore` in `internal/node`.

**Cost:** a node that lacks `--store-members`, and was given a room before the cluster could call it, goes on. With only one relay moved to the new store, the leftover serves its old records until it is stopped.

**What failed:** nothing that was built. The labels' dates cannot decide, since the store of a misconfigured node is the later one too.
