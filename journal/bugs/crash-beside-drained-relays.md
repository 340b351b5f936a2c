# Lessons were silent beside drained relays

**State:** Fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** two of three relays were drained, and the third crashed or got SIGTERM. Its lessons were silent until an `undrain` (6 of 6 runs).

**Cause:** a drained relay was never a standby, a candidate for a lesson that had begun, or a reason for a stopping relay to wait.

**Fix:** a relay that only an operator's drain keeps from duties is a last resort in all three. It stands by while the owner has no other peer, and takes rooms from one that fails, stops or is unfit. It starts no new lesson.

**Test:** the three tests of `internal/control/cluster/plan/last_resort_test.go`.

**Cost:** a drained relay may hold standby sessions and rooms, so stop it with SIGTERM. One of 4f52032 or earlier takes no room from a stopping owner, which then waits out its `--drain-timeout`.

**What failed:** placing the room again at the next join would have been enough to end the silence, but makes every client reconnect cold.
