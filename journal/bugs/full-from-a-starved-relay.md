# A starved relay called the cluster full

**State:** fixed.

**Found by:** [the whole peak](../whole-peak.md), in which one of 74,000 people got the final `full`, though the cluster had space. With a zone lost, 89 did.

**Cause:** a starved relay has no space, and its peers' pongs wait unread, so none of them is a candidate. I found this in the code. The run's logs fit it, and do not prove it.

**Fix:** while a peer that had space within 5 s is neither heard nor found dead, the answer is `unavailable`, which clients try again. The peak has not been run since.

**Test:** `TestAStarvedRelayThatMissesItsPeersDoesNotCallTheClusterFull`.
