# A removed member with stalled WebSockets saw "Reconnecting"

**State:** partly fixed. Open if all three copies of the reason are lost, as in an outage.

**Found by:** A model tester.

**How it showed:** Their media stopped, and no reason came.

**Cause:** The relay closed the connection, and with it the control channel, before it sent the error.

**Fix:** A final error is sent first, and a closing session sends its unconfirmed signalling in one last datagram, three times.

**Test:** `TestARemovedMemberIsToldWhyWhileTheirConnectionIsOpen` in `internal/control/lesson`, and `TestTheLastValueLeavesBeforeItsSessionCloses` and `TestTheLastValueOutlivesTwoLostDatagrams` in `internal/dataplane/shard`. `TestTheLastValueOutlivesABurstOfLoss` there is expected to fail.

**Cost:** Three datagrams. If they are lost, or the browser has no control channel, the reason comes with the next dial that gets through. On a link so thin that the channel repeats nothing unasked, a reason that has left once is not sent again.

**What failed:** Repeating it later was ruled out, since a removal is acknowledged only once the connection has closed. Copies of only what was still due were not enough: a reason that had just left once was not due again.
