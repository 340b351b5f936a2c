# A node that hears no peer forgets a relay that others hear

**State:** open. The manual promised more than the guard can do.

**Found by:** a model-run outside test of the operator's tools, as a lead that it saw once or twice.

**How it showed:** one node had the store, but heard no peer and could not reach n4's URL. `relays forget n4` succeeded there, though two other nodes heard n4. It registered again within 7 s.

**Cause:** a forget takes the operator's word that a relay is off, and here that word was false. The guard against such a slip learns what neighbours hear from their heartbeats, and this node got none.

**Fix:** none. The runbook now says whose hearing counts.

**Test:** none.

**Cost:** none.

**What failed:** on paper, refusing whenever a node hears nobody. The last node of a cluster whose other relays are gone for good could then never forget them. Asking the others through the store would work, and was not built.
