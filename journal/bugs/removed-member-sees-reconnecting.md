# A removed member with stalled WebSockets saw "Reconnecting"

**State:** fixed.

**Found by:** A model tester.

**How it showed:** Their media stopped, and no reason came.

**Cause:** The relay closed the connection, and with it the control channel, before it sent the error.

**Fix:** A final error is sent first, and a closing session sends its unconfirmed signalling in one last datagram, three times. After a final error, the shard keeps that datagram for 30 s, and answers the client's packets with it: ten times at 50 ms or more apart, and then every 2 s.

**Test:** `TestARemovedMemberIsToldWhyWhileTheirConnectionIsOpen` in `internal/control/lesson`, and `TestTheLastValueLeavesBeforeItsSessionCloses` and `TestTheLastValueOutlivesTwoLostDatagrams` in `internal/dataplane/shard`. `TestTheLastValueOutlivesABurstOfLoss` there loses ten.

**Cost:** Three datagrams, and more only for a client that goes on sending. Over TURN, or with no control channel, the reason comes by TCP, with the next dial at the latest. On a link so thin that the channel repeats nothing unasked, a reason that has left once is not sent again.

**What failed:** Repeating it later was first ruled out, since a removal is acknowledged only once the connection has closed. But a sealed datagram needs no connection, and holds no media. A timer would repeat it to every member of every lesson that ends on the hour. Repeats after an end that is not final would pass for a relay that works, and slow a resume. Copies of only what was still due were not enough: a reason that had just left once was not due again.
