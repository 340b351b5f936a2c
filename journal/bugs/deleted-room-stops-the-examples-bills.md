# One deleted room keeps the example from billing at Ctrl-C

**State.** Fixed. No release billed at Ctrl-C.

**Found by.** A model tester.

**How it showed.** Two lessons were booked, and the first one's room was deleted through the API. Ctrl-C in the second printed "A bill may be missing: no such room", and its bill was lost.

**Cause.** `School.close` stopped at the first room whose attendance it could not read.

**Fix.** It passes over a room that is gone.

**Test.** "a room that was deleted keeps no other lesson from being ended" in `web/test/example-backend.test.js`.

**Cost.** None.
