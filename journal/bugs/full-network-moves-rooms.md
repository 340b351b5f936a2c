# When many relays' networks are full at once, rooms move without end

**State:** open.

**Found by:** [the whole peak](../whole-peak.md) on 40 virtual machines, whose network carried about 1.5 times its packets.

**How it showed:** after one relay's death, round trips rose past 2.5 s for most people. Some 600 rooms a second moved, as `complaint` and then `deaf`, and under a third of the media arrived. It lasted until the load ended.

**Cause:** a relay does not know that its own network is full, unless `bandwidth` or `capacity` says so, and neither counts packets. A standby with a shorter queue proves the owner at fault, and takes rooms until its own is the longer.
Delay also draws probes, blind resends and the control channel's repeats, which go every 40 ms however long the round trip is.

**To try next:**

- A relay reports the median queueing delay of its people. While that is high it counts as overloaded, so it sheds in place, takes no room on a complaint, and stops insurance and probe runs.
- The channel counts its repeats since the last confirmation, and not since the last frame of any kind.

**Test:** none. The cluster's simulator has no limit on a relay's packets, which it would need.
