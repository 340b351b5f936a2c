# A Go client with no WebSocket resumed late on a slow standby

**State:** fixed

**Found by:** `TestAnOwnerThatFailsWithAStandbysAnswerIsSurvivedThoughSignallingStalls`, which failed now and then on crowded cores. A model traced it.

**How it showed:** The owner failed before it had passed on a standby's answer, and no WebSocket worked. Video came back after 3.9 to 6.5 s. On calm cores the test passed.

**Cause:** The Go client spared a busy relay in two ways that the SDK does not. Release 0.7 has the same code.

- For 10 s after any `queued`, it asked a standby for no ticket, even if it had been welcomed since.
- It posted no hello after a ticket that had taken over 80 ms, and so had status 202. Nothing else could carry its answer, so it waited out the connection's set-up.

**Fix:** A welcome ends the word that the cluster is busy. A slow ticket is followed by a hello unless the WebSocket has opened.

**Test:** `TestAWelcomeEndsTheWordThatTheClusterIsBusy` in `internal/client/failover`, and `TestAHelloFollowsASlowTicketIfNoWebSocketHasOpened` in `client`.

**Cost:** A busy relay gets one more request from a client whose WebSocket has not opened.

**What failed:** The first cause was taken for the only one. With that alone mended, 4 runs of 6 still failed.
