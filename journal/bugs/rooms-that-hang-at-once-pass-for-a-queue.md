# If several rooms' webhooks begin to hang at once, others wait for the first timeout

**State:** open. No event is lost. It came with [the window](../webhook-window.md).

**Found by:** a model tester, with the real sender in virtual time.

**How it shows:** eight rooms' requests hang, with no answer between them. Another room's events then wait until those time out, after 15 s.

**Cause:** until some answer comes, requests that hang look like a queue at the receiver, and a node sends only a few more.

**Test:** `TestSeveralRoomsThatBeginToHangAtOnceHoldUpNoOther` in `internal/egress/webhook` is expected to fail.

**What failed:** one more pass for each type every second, up to eight. With 40 nodes, the longest queue of a backend with four workers then grew from about 40 s to 100 s, which holds up every room.
The window was kept, since without it such backends stall for minutes.
