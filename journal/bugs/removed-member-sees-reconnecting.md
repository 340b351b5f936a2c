# A removed member with stalled WebSockets saw "Reconnecting"

**State:** partly fixed. Open if the one datagram with the reason is lost, which no test plays.

**Found by:** A model tester.

**How it showed:** Their media stopped, and no reason came.

**Cause:** The relay closed the connection, and with it the control channel, before it sent the error.

**Fix:** A final error is sent first, and a closing session sends one last datagram of signalling.

**Test:** `TestARemovedMemberIsToldWhyWhileTheirConnectionIsOpen` in `internal/control/lesson`, and `TestTheLastValueLeavesBeforeItsSessionCloses` in `internal/dataplane/shard`.

**Cost:** One datagram. If it is lost, or the browser has no control channel, the reason comes with the next dial that gets through.

**What failed:** Repeating it was ruled out, since a removal is acknowledged only once the connection has closed.
