# Between far regions, standbys stayed cold and a storeless owner kept its rooms

**State:** fixed.

**Found by:** a model tester, with three nodes in three regions.

**How it showed:** at a round trip of 220 ms no standby got warm, and a region's loss took 3.2 to 4.7 s to resume from. At 120 ms, an owner that was cut from the store kept its room in 3 runs of 6, and nobody could join it. From 170 ms, sound nodes failed `/readyz`.

**Cause:** fixed timeouts. A call to a standby had 200 ms. A standby took a storeless owner's rooms only if its own probes of the store had all taken under 400 ms, and a read through a follower takes up to four round trips. `/readyz` had 1 s for two such reads.

**Fix:** all now add the round trips that heartbeats have measured to the regions, of 400 ms at most. So do the call that copies a `leave` to a peer, and the check of which members are out of the store's quorum.

**Test:** `TestStandbysInFarRegionsGetWarm` in `internal/control/cluster/sim`, and `TestAReadThroughAFarFollowerIsPrompt` in `internal/control/cluster/plan`. On real nodes the first case resumed in 2.2 to 2.5 s, in one run. In the second the room moved in 5 runs of 5, of which one had reads of 500 ms. At 170 ms, all 75 answers of `/readyz` were right.

**Cost:** a join waits for a far standby's round trip, and for two if that standby has just died. Relays that are far apart need their `--region` for this.

**What failed:** nothing.
