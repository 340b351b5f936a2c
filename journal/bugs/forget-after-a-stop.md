# `relays forget` said that a relay ran which had just stopped

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** right after a node's process had exited, the command was refused as `relay_alive` (11 of 15). A repeat passed.

**Cause:** a heartbeat from the 300 ms before the call counted as a sign of life.

**Fix:** only one from after the call's start does.

**Test:** `TestARelayThatHasJustStoppedIsNotTakenForRunning` in `internal/node`.

**Cost:** a refusal names every sign of life, so it may take the whole second of listening.

**What failed:** the first fix waited 300 ms before it looked at heartbeats. Another sign of life then always came first, and `TestARelayThatCanStillBeHeardIsNotForgotten` failed. Without that wait it passed on busy cores, and still failed on idle ones.
