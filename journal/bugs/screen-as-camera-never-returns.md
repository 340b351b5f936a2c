# The camera did not come back after a captured screen in its place had ended

**State:** fixed. It came with 39171ae, which keeps a blur in place of the bare camera, and was in no release.

**Found by:** a model-run outside test of the fix that it names.

**How it showed:** in Chromium, `setCamera(displayTrack)`, the captured tab is closed, and every `setCamera(true)` rejected with `camera_missing` (3 of 3; 0 of 2 before). `setScreen` was not affected.

**Cause:** `web/sdk/devices.js` asked twice whether a track is itself a capture, and the second time forgot `displaySurface`. So it took a screen for the page's own effect.

**Fix:** it asks once.

**Test:** "the camera comes back after a capture that stood in for it has ended" in `web/test/devices.test.js`.

**Cost:** none.

**What failed:** nothing else was tried.
