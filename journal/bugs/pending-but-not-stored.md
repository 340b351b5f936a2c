# `pending` was said of a change that was not stored

**State:** Fixed.

**Found by:** a model-run outside test of the core.

**How it showed:** while a deletion was pending, adding a member to that room got `pending`, "the change is stored". Nothing was stored (3 of 3 runs).

**Cause:** every change to a closed room was skipped, and then waited for the deletion. Only for a removal is that the same thing. A change to a missing room did likewise while relays of an earlier store were awaited.

**Fix:** setting a member or a budget of a closed room is `not_found`. While an earlier store's relays are awaited it is `unavailable`, and names them. Removals and deletions wait as before.

**Test:** `TestAChangeThatIsNotStoredIsNotPending` in `internal/control/api`.

**Cost:** the 404 to such a change no longer shows that the room's media has ended. The answer to the deletion does.

**What failed:** nothing was tried in vain.
