# A short stall refuses lessons for good on nearly empty relays

**State.** Fixed.

**Found by.** CI, where a test's joins were once refused as `full`. A model tester then showed it on real nodes, at a952c4fe too.

**How it showed.** Three relays at a tenth of their limit stood still for 0.2 s at a time, for 3 s. Of 40 people who came meanwhile, 24 got `full`, which is final and holds for their rooms for 15 s.

**Cause.** Three pauses make a shard starved, and a starved relay reports a limit of zero. Admission could not tell that from a relay that is full. Relays on one host stall together, so any test of a cluster could meet it.

**Fix.** A relay that has lost most of its limit while it waits for a processor also reports the highest limit of its last 10 s. If a lesson fits in that, and no peer is simply full, its joins get `unavailable`, which clients try again. All 40 then got in.

**Test.** `stall_test.go` in `internal/control/cluster/plan`.

**Cost.** If every relay is starved for good, a crowd keeps trying for 10 s before it is refused. That may lengthen [a rush on starved nodes](rush-keeps-the-store-down.md): in one run each, 358 of 500 got in against 250, more rooms moved, and the longest silence was 15.0 s against 12.7.

**What failed.** Busy loops beside the test never brought the refusal back, only [late joins](late-questions-prove-nothing.md). The first rule also kept a lesson waiting when all other relays were full, where the stall is likely the load.
