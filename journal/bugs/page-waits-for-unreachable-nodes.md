# In an upgrade, the SDK took 88 s to load from a node that could not reach the others

**State:** fixed, and never released.

**Found by:** a tester (a model), on the real programs.

**How it showed:** eight nodes of 0.7 had URLs that took a connection and never answered. Six connections fetched the SDK's 101 modules from the ninth, upgraded node in 88 s.

**Cause:** each request [tried two nodes](sdk-through-a-balancer.md) for 2 s each, and a node that failed was passed over for only 10 s. With more than a few nodes, every request found two to wait for.

**Fix:** once two have failed, no request waits for any of them until it has answered a probe in the background. The first load took 5.6 s, and later ones 1.3 and 1.8 s, on a busy machine.

**Cost:** while they are silent, each upgraded node asks each earlier one for a page every 1 to 3 s. The first page still waits 4 s.

**Test:** `TestOnlyOneRequestWaitsForNodesThatCannotBeReached`.
