# A `leave` with an expired token was ignored

**State:** fixed.

**Found by:** a model-run outside test of the protocol.

**How it showed:** a member's relay died. The other nodes refused the member's expired token, and ignored the `leave` that followed. The member's removal stayed `pending` for good (3 of 3 runs).

**Cause:** `Hub.admit` returned before it had noted whose socket this was.

**Fix:** a genuine token that has expired still says who leaves.

**Test:** `TestALeaveWithAnExpiredTokenCountsForATakeoverThatComesLater` in `internal/node`.

**Cost:** none.

**What failed:** nothing.
