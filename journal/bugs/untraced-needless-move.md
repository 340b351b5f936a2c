# A room once left a healthy relay for no known cause

**State:** open.

**Found by:** [the audit](../final-check.md#the-final-run), in one round of 100.

**How it showed:** seed 49473067 failed the check `bystanders`.

**Cause:** not traced.

**Fix:** none.

**Test:** none. The audit's `bystanders` check fails a round in which it happens.
