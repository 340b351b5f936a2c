# A new connection told the others that its member had left

**State:** fixed

**Found by:** A model-run outside test of what browsers play.

**How it showed:** When a student returned from TURN to UDP, the tutor's page got `left` and then `joined` with another Person, and lost the volume that it had set.

**Cause:** The owner sent a roster between the end of the client's old session and the start of its new one.

**Fix:** The two are one step. The others get one roster, which keeps the state of a client that has `says_all`, and `resumed` for any video of the old connection that was paused.

**Test:** `TestAClientThatReplacesItsConnectionStaysInEveryRoster` in `internal/control/lesson`.

**Cost:** None.

**What failed:** Nothing.
