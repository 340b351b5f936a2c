# The cover's picture stepped back in time

**State:** fixed, but seen [once more](#once-more).

**Found by:** The browser test of the cover, which was then loosened to excuse it. A model-run review of loosened checks listed it.

**How it showed:** At a change of encoding the picture went back by 99 to 135 ms, in 4 of 110 runs on a starved core.

**Cause:** Chromium stamps each encoding by itself, and a late camera frame parts their clocks by up to 388 ms. The relay's offset follows only with its next report: see [the cover](../cover.md#timestamps-that-disagree).

**Fix:** The viewer compares the quickest recent transits of the two encodings, which gives each small frame an earliest and a latest true time. It shows a small frame only if its earliest is after the large one on screen, and a large frame only if it is after the small one's latest. Firefox gives each frame's time of arrival. In Chromium the worker notes it, in a transform that passes each video frame on unchanged. The journal had passed this over, since a queue at the relay looks like an error. As a bound that does no harm: a queue only makes the cover begin later.

**Test:** `web/test/adapt.test.js` plays offsets that are up to 400 ms out either way. `web/test/cover.test.js` again allows no step back at all, does not wait for the offset, and also plays stalls with the offset 250 ms and 350 ms out. Without the fix that stepped back by 200 ms.

**Cost:** While the clocks are apart, or large frames are queued, a change of encoding waits for as long as they differ. In Chromium each encoded video frame that is received visits the worker. The effects on frozen time and on CPU were not measured.

**What failed:** The bounds at first allowed a large frame 30 ms more on its way, and so could be 22 ms short. Between frames 33 ms apart that never shows, but a busy camera gave two 17 ms apart, and 1 of 62 runs stepped back by that. The earliest time now has no such allowance, and a large frame must be 30 ms further past the latest, which may skip one more at a return. `web/test/adapt.test.js` plays frames 10 ms apart.

The first version read `receiveTime` from a decoded frame's metadata, which in Chromium 156 has only `rtpTimestamp`. So it did nothing, and the browser test passed all the same, three times, though it held up a camera frame for 400 ms just before a stall. Only a wrong offset that the test injects showed that. Rewriting timestamps at the sender was not built, since its sender reports would then disagree with its frames.

## Once more

In a run of all tests at the lowest priority, on a machine that other work kept full, the case in VP8 went from a large frame to a small one of 250 ms before. That is open, and has not been traced.
