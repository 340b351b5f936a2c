# Stopped relays could crowd a real death out of the question to witnesses

**State:** fixed.

**Found by:** reading the detector, in the work on stopped relays. It was not seen on real nodes.

**How it showed:** in a unit test, a peer that had just fallen silent was not asked about while 16 others with earlier names were silent too, as they are after each `relays list` in a cluster that has been scaled down.

**Cause:** a ping asks about 16 peers at most, and took them by name.

**Fix:** it takes those that were heard last.

**Test:** `TestRelaysThatStoppedLongAgoDoNotCrowdOutAQuestion` in `internal/control/cluster/detect`.

**Cost:** none.

**What failed:** nothing.
