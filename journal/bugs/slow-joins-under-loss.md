# The slowest joins at 15% loss take 5 to 11 s

**State:** open, in part

**Found by:** The project's `bench real-lessons`, whose bound is 2.5 s.

**How it showed:** The slowest of 80 joins took 4.9 to 10.7 s.

**Cause:** A join is five or more round trips of TCP, and a lost segment waits for a timer of up to a second, which doubles.

**Fix:** [Tickets](../tickets.md). No join of 200 at the owner then took 3 s. A node now [passes a dial on](../passed-dials.md), and none of 200 through a balancer took 3 s. It stays open for joins that are still redirected, as in a rush or at a standby's own URL, of which 2 in 80 took up to 3.8 s.

**Test:** `web/test/relays.test.js`: "a join whose first socket stalls". `tools/viewer/joins/measure.js --elsewhere` shows what is left.

**Cost:** None.

**What failed:** A second socket beside a slow one. A browser holds it back until the first one's handshake has ended, as RFC 6455 asks. With a server that left the first unanswered, a second that was made after 0.5 s
arrived only when the first was closed, after 3.5 s, in both Chromium and Firefox. Closing the first sooner would shut out links whose handshake is just long. Signalling over UDP would be a new protocol.
