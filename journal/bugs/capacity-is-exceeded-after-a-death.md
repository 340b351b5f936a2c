# A relay can forward up to 56 streams more than `capacity`

**State:** open.

**Found by:** a model that listed the manual's promises.

**How it showed:** the settings call `capacity` an upper bound. A relay makes videos small only at an eighth beyond it, or 56 streams if that is less. In virtual time, one with a `capacity` of 1,000 went on carrying 1,040.

**Cause:** lessons do not split, so those of a dead neighbour never fall quite evenly.

**Fix:** none. Shedding at the bound itself would pause videos that have just failed over, and so break the resume. That was reasoned, and not tried.

**What failed:** shedding at the bound, and admitting as if the bound were lower by those streams. That passed the test below and the planner's, and was taken out.
By the rule for admission, three relays with a `capacity` of 255 would then take two classes of eight each, where the manual promises 170 streams, which is three. A third fewer lessons at all times is worse than 25 streams too many after a death.

**Test:** `TestARelayForwardsNoMoreThanItsCapacity` in `internal/control/capacity` is expected to fail.
