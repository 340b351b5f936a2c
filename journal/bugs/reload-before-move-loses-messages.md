# A student who reloaded just before a move missed confirmed messages

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** the owner was cut from the store, a student reloaded there, and the room moved. Messages sent until they reached the next owner resolved and never came, for 15 students of 30.

**Cause:** the store still named the earlier page. Messages waited for that one, and were dropped when the real one came, as at any reload.

**Fix:** a client that comes from another relay inherits what was sent since it first dialled. Anything earlier is `undelivered`.

**Test:** The case "to one who reloaded at the last owner" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`.

**Cost:** a message that waited across such a reload can fail where it used to resolve.

**What failed:** the tester's case passed twice with this fix, but also once on the commit before it. Other changes had come since the find, so only the test shows what this one does.

## Again

[A later model tester](../testers-of-remains-and-reloads.md) lost messages in the same way. An owner that has no store sends a route with no revision, so the next took that page for a first join.
Now only a client that has seen no route, or says `first`, counts as one. The case is "to one who reloaded at an owner that had no store".
If the page's dial to the next owner is held up, what was sent in as long a time after its start is `undelivered`. With a cut of a second, that was 5 to 16 messages in each of 8 moves.
