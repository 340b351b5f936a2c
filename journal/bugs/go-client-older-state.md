# Two calls of `SetTrackState` at once could leave the others with the older state

**State:** fixed

**Found by:** A model-run outside test of the clients.

**How it showed:** The client sent by one call's state, and told the relay the other's. It could so be unmuted in its own eyes, and forwarded to nobody.

**Cause:** Each call set the state for writes, and then posted its own copy. Two calls could post in the other order.

**Fix:** The post reads the state that holds.

**Test:** `TestOfTwoStatesSetAtOnceTheRelayIsToldTheOneThatHolds` in `client`.

**Cost:** None.

**What failed:** Nothing.
