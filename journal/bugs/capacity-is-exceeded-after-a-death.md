# A relay can forward up to 56 streams more than `capacity`

**State:** open.

**Found by:** a model that listed the manual's promises.

**How it showed:** the settings call `capacity` an upper bound. A relay makes videos small only at an eighth beyond it, or 56 streams if that is less. In virtual time, one with a `capacity` of 1,000 went on carrying 1,040.

**Cause:** lessons do not split, so those of a dead neighbour never fall quite evenly.

**Fix:** none. Shedding at the bound itself would pause videos that have just failed over, and so break the resume. That was reasoned, and not tried.

**Test:** `TestARelayForwardsNoMoreThanItsCapacity` in `internal/control/capacity` is expected to fail.
