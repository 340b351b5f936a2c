# After a shared outage, students who lose 8% are sent too much

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [after an outage of 300 ms](../earlier-bugs-again.md), their shared link was offered 1.18 to 1.23 times its capacity, against a bound of 1.2. In `sim`, 30 students were offered 1.22 times it on one seed of four.

**Cause:** not traced.

**Fix:** none.

**Test:** Its case of `TestHardLinksMeetTheirBoundsOnEverySeed` in `internal/lab/edgecases` is expected to fail.
