# A still screen's tile was empty after a drain

**Seen once,** in `web/test/elements.test.js` under the full suite. A tutor shared a still screen, and the room was drained at once. 300 ms later the student's element had no picture, where it should have kept the last.

**Not reproduced** in 35 more runs of that test, nor in 254 rounds of sharing and draining, all on crowded cores. 9cdb8be passed 18 and 253.

**The cause is unknown.** `Seat.receive` empties an element when the roster says that its source has stopped, so a new owner with a roster from just before the share would explain it. So would an element that was just taking a new track.
