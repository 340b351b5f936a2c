# A starved browser lost socket after socket, and heard a newcomer late

**State:** fixed for a device that can run its page once in 3 s, and answers within 24 s. A join still needs each answer within 10 s.

**Found by:** The project's browser tests on two crowded cores.

**How it showed:** A tab that had joined did not hear a newcomer for a minute. With 7 s added to each `setRemoteDescription`, it dialled four times and took 34 s, in one run on a busy machine.

**Cause:** The relay took an answer that was 3 s late for a stalled socket, and closed it. The next socket brought the offer again, behind the work that was now wasted.

**Fix:** The SDK pings each second while it answers. The relay waits until 3 s after the last ping, and 24 s at most. The same run then took no dial, and 18 s.

**Test:** `TestASlowDeviceThatPingsKeepsItsSocketWhileItAnswers` in `internal/node`, and `web/test/relays.test.js`: "a slow device pings".

**Cost:** A socket that stalls during a slow answer is closed 3 s after its last ping, not 3 s after the offer.

**What failed:** Keeping the answer for the next socket was considered. The dials would have stayed, and each offer may differ.
