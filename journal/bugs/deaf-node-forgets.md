# A node that hears no peer forgets a relay that others hear

**State:** fixed by [one rule for all waits](../ending-a-wait.md). The patches below are those that it replaced.

**Found by:** a model-run outside test of the operator's tools, as a lead that it saw once or twice.

**How it showed:** one node had the store, but heard no peer and could not reach n4's URL. `relays forget n4` succeeded there, though two other nodes heard n4. It registered again within 7 s.

**Cause:** a forget takes the operator's word that a relay is off, and here that word was false. The guard against such a slip learns what neighbours hear from their heartbeats, and this node got none.

**Fix:** a node that hears no peer while another node's member of the store answers knows that it is the deaf one, and answers `unavailable`. The tester's case is then refused.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestAForgetIsRefusedWhileAnyNodeHearsTheRelay` in `internal/node`.

**Cost:** while no heartbeats pass between any of the running nodes, none can forget a relay.

**What failed:** on paper, refusing whenever a node hears nobody. The last node of a cluster whose other relays are gone for good could then never forget them. Asking the others through the store would also cover an external etcd, and was not built.
