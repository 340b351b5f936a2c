# A member's only device could be replaced by one that had gone before it came

**State:** fixed.

**Found by:** reading, in a model-run outside test. It was then played on real nodes.

**How it showed:** a client was killed, and its member joined again with an `age` of an hour, as a reloaded page does if its clock is set forward while it dials. It got the final `replaced` (8 of 8).

**Cause:** the SDK cannot tell a step of the clock from a sleep, so it counts both. The relay believed that age against the earlier page, whether that had just ended, or still had a session that was dead.
There was a second way: a dial that was given up and came late made its client look younger, and kept the proof of life of that client's earlier session.

**Fix:** a stay keeps out only the clients that the room knew when its session began, and that have not been let in since (`Room.Replaces`). Any other older client gets `replaced` only if the present one answers a ping now.
If that does not, and its media was up, the dial gets `unavailable` until the session ends. A session that shows no life does not change the age of an earlier one.

**Test:** `TestAClientIsNotReplacedByOneThatHadGoneBeforeItCame` in `internal/node`, and those in `internal/control/lesson/devices_test.go`. On real nodes, all 8 now get in after 5 s, and all 8 are still refused while the other client lives.

**Cost:** such a refusal takes one more round trip. A younger client whose media is not up yet, and that takes over 2 s to answer, must dial again.

**What failed:** having the SDK ignore steps until its first `welcome` was considered. A laptop that fell asleep while it joined would then wake, and replace the phone that is in use.
So beside another device that is alive, the one whose clock has stepped still passes for the older.
