# A covered picture stood still for good

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** A lossy link was 1.5 s late for a while, and then had room for the small encoding alone. The picture stood still while 30 frames a second were decoded (5 of 5).

**Cause:** Each small frame waited for the lag of the last large frames, which only a large frame renewed. The queue of 30 then dropped each before it was due.

**Fix:** A second after the last large frame, a small one waits 200 ms at most, about as long as the sound. The queue needs no limit then.

**Test:** `web/test/merge.test.js`: "with the small encoding alone".

**Cost:** None.

**What failed:** Nothing.
