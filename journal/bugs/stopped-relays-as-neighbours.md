# Stopped relays took all places of the standbys

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** with 37 of 40 relays stopped, 4 of 15 lessons had no standby. A drain moved nothing, and after a crash 25 of 26 lessons stayed silent beside two idle relays.

**Cause:** a relay's neighbours were the next 16 registered relays on the ring, whether they ran or not, and standbys are chosen only among neighbours.

**Fix:** for each neighbour that is draining, or has been silent for 1.5 s, the next fit relay on the ring becomes one too (`ring.nearest`). The first 16 are still pinged, and further silent ones only in turn, so pings stay bounded.

**Test:** `TestStoppedRelaysLeaveTheirPlacesAsStandbysToThoseThatRun` and `TestASilenceIsForgottenWhenTheRelayAnswersOrStartsAgain` in `internal/control/cluster/plan`.

**Cost:** up to twice as many neighbours are pinged. A cluster with drained relays keeps slack for those that really share its rooms, where it used to keep none.

**What failed:** a sketch pinged every stopped relay ten times a second for good. That grows with the cluster, and feeds [the blocked socket](off-hosts-block-heartbeats.md).
