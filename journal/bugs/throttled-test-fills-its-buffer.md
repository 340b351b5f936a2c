# The test of a throttled viewer filled its own send buffer

**State:** fixed. CI found it, and refused a whole hand-in for it.

**How it showed:** `TestAThrottledViewerHoldsBackOnlyItsOwnResends` waited 30 s for a hundred resends in a row to pass, and only on the fast path. With 60% of the CPU taken, it failed in 2 of 24 cases.

**Wrong guess:** that stalls made the device look slow, so that each broke the run. They do break it, but that heals in a millisecond. The counters showed that no packet at all was leaving.

**Cause:** each round adds a packet to a class that carries 28 a second. A queued packet counts against its socket's buffer, and the rig gives the fast path 64 KiB where a relay has 4 MiB.
After about 150 rounds every send failed. A calm host needs 110, and one stall starts the hundred again.

**Fix:** the class holds 64 packets, which is 2 s or more. The test's bounds and load are unchanged. It then passed 120 cases of 120 with 65% taken.

**A lead:** a relay's buffer fills in the same way if its own device has about four throttled classes full of one shard's packets, or one where `wmem_max` was left low. That was not tried.
