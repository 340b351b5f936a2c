# Firefox never said `leave` when its page was replaced

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** A reload or a link in Firefox sent no `leave`. If the owner had just died, the room's changes stayed `pending` for good.

**Cause:** Firefox closes a page's WebSockets, with 1001, as soon as the next page is asked for. At `pagehide` there is none to send on. Closing the tab did send it.

**Fix:** With no open socket, the SDK posts its `leave` as a beacon to each relay of its route. A node takes that as it takes a refused client's word, and ends the session.

**Test:** `web/test/failover.test.js`: "a page that Firefox replaces". `TestALeaveThatIsPostedCountsLikeOneOnASocket` in `internal/node`.

**Cost:** One more request in the protocol, which earlier nodes refuse. The pages' content policy lets them connect by HTTP to any host, as it did by WebSocket.

**What failed:** A socket in a worker is closed at the same moment. A new socket opened in time only when the next page took 500 ms on loopback.
Neither `beforeunload` nor the code 1001 can stand for `leave`, since the page may stay, and go on publishing.
