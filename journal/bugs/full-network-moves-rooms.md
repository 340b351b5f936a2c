# When many relays' networks are full at once, rooms move without end

**State:** fixed for networks that can carry the load. Open for those that cannot.

**Found by:** [the whole peak](../whole-peak.md) on 40 virtual machines, whose network carried about 1.5 times its packets.

**How it showed:** after one relay's death, round trips rose past 2.5 s for most people. Some 600 rooms a second moved, as `complaint` and then `deaf`, and under a third of the media arrived. It lasted until the load ended.

**Cause:** a relay did not know that its own network was full. A standby with a shorter queue proved the owner at fault, and took rooms until its own was the longer. Delay also drew probes, blind resends and repeats.

**Fix:** [an overload that several relays share](../common-overload.md) is met in place.

**What is left:** admission does not count packets, so a congested relay is only the last choice for a new lesson. When 26 of those machines had to take the whole peak, 29% of frames were late.
They also lost heartbeats, and 150 to 370 rooms a second moved from relays that only seemed dead. Next, refuse new lessons while most relays ration packets, and bear a congested relay's silence for 1.5 s, as a lagging one's.

**Tests:** `overload_test.go` in `internal/control/cluster/sim` and `plan`. What is left has none: `tools/rig/full-network` shows its queues at 105%.
