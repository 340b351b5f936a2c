# A busy standby waits for a relay that forwards nothing to shed

**State:** fixed.

**Found by:** a model, tracing why `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` fails on cores with no idle time.

**How it showed:** by reading, and then in virtual time: a room stayed on a relay that its tutor could not reach.

**Cause:** a standby that is short of CPU ignores complaints about an owner that lags, for up to 30 s, so that the owner can shed video instead. An owner whose port is closed forwards nothing, and has nothing to shed.

**Fix:** a standby waits only for an owner that has streams, or that has stopped hearing clients it had.

**Cost:** a member who is alone on a lagging relay can move their room sooner.

**Test:** `TestNoLessonWaitsForTheSheddingOfAnOwnerThatForwardsNothing` in `internal/control/cluster/plan`.

**What failed:** we took this for the cause of that test's failures, and it is not the first one. Side by side on swamped cores, 15 of 18 cases failed without the fix, and all 18 with it. Under less load, three of six passed with it. [No complaint had been made yet](../ci.md#more-causes-of-chance-failures).
