# A paused recorder's old roster blanked what its successor recorded

**State:** fixed.

**Found by:** a model tester of the clients.

**How it showed:** a share began while a replaced recorder was paused. It was listed as `muted` between its slides, and was blank there.

**Cause:** of two recorders at once, the one that said `muted` was believed.

**Fix:** the later one is believed while it has a roster, since it has replaced the other.

**Test:** `TestASlideStandsUntilSomethingShowsALoss` in `internal/egress/recording`.

**Cost:** none.

**What failed:** nothing.
