# Behind a full proxy, a lossy student gets only one TURN connection

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [the bond does not grow](../growing-a-bond.md#what-remains), and its attempts delay other connections.

**Cause:** a page cannot withdraw connections that wait in the proxy's line.

**Fix:** none.

**Test:** none that is expected to fail. It takes a browser behind such a proxy.
