# A node with another `cluster.key` blamed the store's quorum

**State:** fixed, with [the other refusals that did so](refusals-blame-the-store.md).

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** the node never joined, and its `/readyz` said that the store had no quorum.

**Cause:** it hears no heartbeat, and so waits for a peer to confirm its clock. The refusal of a node that has not joined carried the store's words.

**Fix:** `/readyz` says that the relay has not joined, as a run with such a key confirmed. The log's list of what to check now has the key.

**Test:** `TestANodeThatIsStartingDoesNotBlameTheStore` in `internal/control/cluster`.

**Cost:** none.

**What failed:** nothing. The same test saw once that, beside a store of one, such a node gets ready after 10 s and carries lessons with no standby. That repeats, and is left as it is.
The node cannot tell a wrong key from being the last one alive, and must then serve. It acts as any node that hears no peer, and logs the key as a thing to check.
In two runs with six lessons each, nobody lost sound, and every removal held. The others took the rooms whose members came to them. When it was killed, its lessons resumed within 0.8 s, on a clean link.
