# Firefox sent its last picture after it was switched off

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** A student who joined 5 s after a tutor had stopped both camera and share decoded both pictures (5 of 5). A new share began with the old one in 3 of 22 starts.

**Cause:** The SDK only took the track off its sender. Firefox keeps the last frame, repeats it once a second, and sends it first when it starts again.

**Fix:** An encoding with no device is inactive. Outside Chromium its sender is also given a blank track, which replaces the kept frame, and [must move](firefox-floods-after-off.md). [The relay forwards nothing that is off](relay-forwards-what-is-off.md).

**Test:** `web/test/choice.test.js` counts the frames sent. `web/test/withdrawn.test.js` has a Firefox sender whose next source is slow to start.

**Cost:** In Firefox, a source that is slow to start begins black.

**What failed:** Making the encoding inactive passed the outside test, whose new share draws at once. With a source that took 1.5 s to draw, Firefox still sent the old picture first.
