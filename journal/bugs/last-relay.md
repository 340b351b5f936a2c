# The last relay of three took over after 5 to 10 s, or never

**State:** fixed. [Two that fail at once](two-relays-at-once.md) are another bug.

**Found by:** model-run outside tests of ownership and of resuming.

**How it showed:** one relay was stopped, and seconds later the owner failed. The store was sound. Lessons were silent for 5 to 10 s, and for good with the protocol's smallest client.

**Cause:** a node that hears none of several peers takes itself for the deaf one, and waits for its clients to complain. A peer that had long been dead counted among the several.

**Fix:** a peer is buried once it has been silent for a second and a witness confirms that, until it is heard or registers again. Buried peers, and those that are only sampled, do not count. Witnesses are also asked about a silent neighbour that shares no room, since a relay that stopped cleanly shares none.

**Test:** `TestTheLastOfThreeRelaysTakesOverWithoutAComplaint` in `internal/control/cluster/plan`. `TestTheLastNodeFindsItsLastPeerDeadUnlessAnotherHasStartedAgain` and `TestANodeThatLosesItsHeartbeatsPeerByPeerCondemnsNobody` in `internal/control/cluster/detect`.

**Cost:** the last two relays behave like a cluster of two: if they lose only their heartbeats with each other, each takes the other's rooms once.

**What failed:** counting only the peers that fell silent together is unsafe. A node that loses its heartbeats with two sound peers 2 s apart then finds the second one dead.
