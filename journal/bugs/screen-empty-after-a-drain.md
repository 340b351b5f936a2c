# A still screen's tile was empty after a drain

**State:** fixed

**Seen once,** in `web/test/elements.test.js` under the full suite. A tutor shared a still screen, and the room was drained at once. 300 ms later the student's element had no picture, where it should have kept the last.

**Not reproduced** in 35 more runs of that test, nor in 254 rounds of sharing and draining, all on crowded cores. 9cdb8be passed 18 and 253.

**Cause:** Reading found two orders of events, and each empties the tile when it is forced in Chromium. We cannot tell which that run met.

1. The standby has not heard of the share when it takes over, so its roster says that there is none.
2. The sender's kept connection with the old relay is replaced. That frees an m-line on the viewer's kept connection, which withdrew the picture that had come by it.

**Fix:** For a second after a move, a roster does not end a share. A picture from a track that has been stopped no longer depends on its m-line.

**Test:** `web/test/elements.test.js` forces both. Each failed without its fix.

**Cost:** A share that really ends during a move stays on screen for up to a second longer.
