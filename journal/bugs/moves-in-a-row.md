# A fault soon after a move or a restart misses the 3 s

**State:** open.

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** at 15% loss and a round trip of 200 ms, two nodes paused in turn and the third lost power. Lessons resumed after 3.15, 3.97 and 6.22 s. In browsers it was 27 faults of 285. With the only standby just restarted, a cut from the clients took 3.06 and 3.12 s on clean links.

**Cause:** a connection serves one epoch, so two moves spend both warm ones. A new one needs a socket, an offer and an answer over TCP, which is often in back-off on such a link. A member's SSRCs are known only from their answer, so their partners then need one more offer.

**Fix:** none yet. A cure must take TCP out of the path: a connection that serves a second epoch, with the SSRCs that it had.

**Test:** `TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls` in `client`, which is expected to fail. It stalls one client's TCP outright. The first two faults are survived, and the third is not.

**Cost:** none.

**What failed:** dialling the first standby as soon as it is offered cut feeds over 2 s from 62 of 326 to 25 of 333, but those over 3 s only from 16 to 12, and the worst rose from 5.0 to 7.1 s.
