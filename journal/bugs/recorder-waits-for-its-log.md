# A recorder whose log had stalled recorded nothing

**State:** fixed.

**Found by:** a model tester.

**How it showed:** with a full pipe as its log, it claimed lessons and never joined them.

**Cause:** it wrote to standard error directly, before each join.

**Fix:** it logs through the queue that nodes use.

**Test:** `TestARecorderWaitsForNoReaderOfItsLog` in `internal/egress/recording`.

**Cost:** lines are dropped while the reader is stalled.

**What failed:** nothing.
