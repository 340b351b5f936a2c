# Two clients that lie about `switched` go on hearing each other after a removal

**State:** open, and continued in [a later entry](removal-beside-liars-or-a-copy.md), which names its test. It is also [an assumption of the promise](../assumptions.md).

**Found by:** the project itself, and a model-run outside test of the protocol made it repeat.

**How it showed:** a relay was cut from the cluster. Two clients told the new owner `switched`, and stayed on the old relay. One was removed, and got 250 packets from the other in the 5 s after the 204.

**Cause:** a change stops waiting for a former owner once all of its clients say that they have left it.

**Fix:** none. Take three cases:

1. The old relay has crashed, and its clients have truly moved. Changes must be acknowledged in about 4 s.
2. It is cut off, and its clients lie. The rest of the cluster gets the same packets as in case 1, so it acknowledges.
3. The store has lost its quorum, and the other nodes are down. The relay gets the same packets as in case 2, and must carry its lessons on.

So neither side can act on case 2 without breaking case 1 or case 3. Only members who all lie are affected, and they choose to send to each other, as they could without any relay. One honest client keeps the change pending.

**Test:** `TestClientsThatAllLieKeepOnlyTheirSessionsOnTheCutOffRelayAndOnlyWhileItIsCutOff` in `internal/node`.

**Cost:** none.

**What failed:** bcdecc3 had [a lease](../claims.md), which gives up case 3: a relay that had lost the others ended its lessons. Waiting for the relay's own word gives up case 1: after each lost machine, no member of its rooms could be removed until an operator forgot it.
