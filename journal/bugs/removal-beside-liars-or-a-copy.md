# A removed member gets media if all clients of a cut-off relay lie, or if the store was copied

**State:** open. No fix is possible that keeps the other promises.

**Found by:** model-run outside tests.

**How it showed:** all clients of a cut-off relay said that they had left it. A removal was acknowledged, and the member went on getting their media there. And with a copy of the store under running relays, a removed member got 250 packets.

**Cause:** in each case [two histories give a node the same packets](../assumptions.md), and need different answers.

**Fix:** none.

**Test:** the last part of `TestClientsThatAllLieKeepOnlyTheirSessionsOnTheCutOffRelayAndOnlyWhileItIsCutOff` in `internal/node`, and `TestACopyOfAStoreOfOneDoesNotPassForIt` in `internal/store`. Both are expected to fail.

**Cost:** none.

**What failed:** three ideas, on paper.

- A lease, without which a relay stops forwarding, would stop every lesson whenever the quorum is lost.
- A relay could stop once its clients tell it that they have moved. Liars do not tell it.
- A store could wait, after each start, for every relay that it lists. One dead relay would then hold up every change, and one that registered after the copy would still be missed.

A second check of these arguments, by a model that had not made them, found no gap. The brief asks that changes and lessons outlast any one relay's crash. To the other nodes, a cut-off relay whose clients all say that they have left is such a crash, and to itself it is a lost quorum.
Only waiting for an operator after every crash, or ending lessons with the quorum, would close it.

**How it ended.** What stays open is now [an assumption](../assumptions.md) of the promises, and no longer a known issue.
