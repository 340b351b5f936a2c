# On busy cores, lessons stay on a relay that no client can reach

**State:** fixed.

**Found by:** a model, tracing why `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` fails on cores with no idle time.

**How it showed:** with six copies of that test and others on four cores, five or six of eight joins missed their 10 s in three copies.

**Cause:** a standby that is short of CPU ignores complaints about an owner that lags, for up to 30 s, so that the owner can shed video instead. An owner whose port is closed forwards nothing, and has nothing to shed.

**Fix:** a standby waits only for an owner that has streams, or that has stopped hearing clients it had.

**Cost:** a member who is alone on a lagging relay can move their room sooner.

**Test:** `TestNoLessonWaitsForTheSheddingOfAnOwnerThatForwardsNothing` in `internal/control/cluster/plan`.
