# After 20 s of a member's outage, sends succeeded though they missed them

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** a student was cut off for 27 s and stayed on the roster. Messages of the last 7 s resolved and never came, in 4 rooms of 4.

**Cause:** a member who was no longer waited for counted as absent. Since a new connection no longer shows as a leave and a join, no page could tell.

**Fix:** while such a member has a connected session, each message names them as `undelivered` at once.

**Test:** The case "late in a long one" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`.

**Cost:** a crashed tab makes sends fail until its session ends, and not only for 20 s.

**What failed:** nothing.
