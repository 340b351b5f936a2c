# A node that had heard only one peer followed its own clock when that was set

**State:** fixed.

**Found by:** a model-run outside test of the core.

**How it showed:** three relays on an external etcd. One was down, and another was restarted with a right clock, which later stepped. At 7 h fast it refused fresh tokens as expired.
Slow by more than `--room-expiry`, it dated a new room in the past, and its peer deleted that room 2 to 3 s after it was acknowledged.

**Cause:** two clocks that agree settle a node for good, and of two votes a node took its own, however far they had since parted. [The earlier fix](forget-frees-a-wrong-clock.md) of this kind helped only a node that had once heard a third.

**Fix:** a node remembers its time when a peer last agreed within a minute, and carries it on the monotonic clock. If its only two votes part by more than that, this breaks the tie. It also helps a cluster of two.

**Test:** `TestOfTwoClocksThatAgreedTheOneThatIsSetIsOutvoted` in `internal/control/wallclock`.

**Cost:** if two clocks were both wrong and one is corrected, that node keeps the wrong time until the other is corrected too, or a third votes. A node that wakes from a suspend while its only peer is down stays behind until that peer answers.

**What failed:** nothing was built in vain. Answering `unavailable` on both nodes would have stopped all joins for one wrong clock.
