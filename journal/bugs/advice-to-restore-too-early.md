# A member advised a restore while an absent disk could bring everything back

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** of five members, two had new disks and one was not up yet. `/readyz` said to restore from a backup, and did not name the fifth, whose start brought all back (2 of 2).

**Cause:** the comparison of disks spoke only of those that had answered.

**Fix:** while a member is absent, the refusal names it. The advice comes once all have answered.

**Test:** `TestAnAbsentMemberIsNamedBeforeAnyAdviceToRestore` in `internal/store/member`.

**Cost:** none.

**What failed:** nothing.
