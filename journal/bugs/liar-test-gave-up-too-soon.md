# `TestALyingClientMovesARoomOnlyOnce` failed on overloaded cores

**State:** Fixed, in the test.

**Found by:** a model's run on busy cores.

**How it showed:** the room never moved, and after 30 s the test's session ended with `reconnect`. It was seen once more, with ten copies and fifty busy loops on two cores, and the log showed a call to the store that had timed out.

**Cause:** the test complained for one second. If the takeover's call to the store timed out, the complaint had lapsed by then. A real standby's complaint is repeated while its cause lasts.

**Fix:** the test complains until the room has moved. Its check that a second complaint moves nothing is as before.

**Test:** with the store's processes paused for 8 s, the old test failed in that way in 3 of 3 runs, and the new one passed 3 of 3.

**Cost:** none.

**What failed:** 48 runs on less busy cores showed nothing. Nor did a pause of 5 s that began with the complaint.
