# A resend left late when the thread lost its processor before the system call

**State.** Fixed by [the deadline filter](../deadline-filter.md), which the promise now assumes. What follows narrows the gap where the filter is not in force.

**Found by.** The project's own benchmarks.

**How it showed.** On crowded cores, 4 to 15 resends in about 16 million left late, by up to 34 ms.

**Cause.** The margin before the age limit grew only after a slow system call, so the first such call was always exposed.

**Fix.** A late wake from sleep widens the margin too. Those are far more common, and so come first.

**Test.** `TestALateWakeWidensTheMarginOfResends` in `internal/dataplane/shard`. `TestNothingLeavesLateWhenTheThreadIsHeldUpBeforeItsCall` in `internal/dataplane/udp` tests the filter.

**Cost.** None measured. In `lossy`, with the relays on two cores beside three bursty hogs, 12 runs of each build: late frames on `mobile15_both` were 5.5 to 9.3% before, and 4.9 to 7.2% after.

**What failed.** The bug did not show in those runs, on either build: no late resend in about 12 million each. So the gain is reasoned, not measured.
