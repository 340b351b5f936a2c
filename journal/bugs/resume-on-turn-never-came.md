# On TURN, one resume never came

**State:** open.

**Found by:** [the final check](../final-check.md) of version 0.5.

**How it showed:** with 60 full-rate streams on two cores, five of 540 resumes were late, and one of those never came. The load generator fell 373 ms behind, so the run had no verdict. With 27 thinner streams it passed.

**Cause:** not traced.

**Fix:** none.

**Test:** none, since nothing is known to make it happen.
