# A cut-off node listed a forgotten relay

**State:** fixed.

**Found by:** a model-run outside test of clients' records, once in 151 faults.

**How it showed:** after a forget was acknowledged, `GET /v1/relays` at a node that was cut off still had the relay. Nothing in the answer told it from a current list.

**Cause:** the list came from the node's watch of the registry, however far behind that was.

**Fix:** the node reads the registry from the store, and waits up to 0.5 s until its own copy agrees. Otherwise the answer has `"stale": true`, and the command says so. The operator's page then shows the store's error already.

**Test:** `TestACutOffNodeDoesNotGiveItsListOfRelaysAsCurrent` in `internal/node`.

**Cost:** a read of the store for each list.

**What failed:** on paper, answering `unavailable`. When the quorum is lost, this list is what shows which nodes are down.
