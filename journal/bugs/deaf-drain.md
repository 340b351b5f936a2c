# An acknowledged drain did nothing on a node whose watches were deaf

**State:** fixed.

**Found by:** a model-run outside test of ownership and takeovers.

**How it showed:** a relay was cut from a part of the store, and still read and wrote through another member. `relays drain` was acknowledged, and it kept all its rooms (3 of 3 runs).

**Cause:** a watch picked a majority of the members once, and tried only those again. And a standby went by the owner's own report of a drain alone.

**Fix:** a stream that fails goes on to a member that has none. A standby also reads the drain from the registry.

**Test:** `TestAWatchFindsTheOnlyMemberThatServesIt` in `internal/store`, and `TestADrainThatItsRelayHasNotHeardOfMovesItsRooms` in `internal/control/cluster/plan`.

**Cost:** none.

**What failed:** watching every member was considered. It would send each event to each node three or five times, in place of two or three.
