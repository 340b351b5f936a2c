# A track made from the SDK's camera was black

**State:** fixed

**Found by:** A model-run outside test of an earlier release in browsers.

**How it showed:** A page drew `lesson.devices.camera` blurred on a canvas and sent that. The tutor saw black.

**Cause:** The SDK stopped its own device when it was given any other track.

**Fix:** The device stays open until `false` or another device, unless the page's track is a capture itself, which needs no other.

**Test:** `web/test/devices.test.js`: "stays open under a track".

**Cost:** A page that replaces the camera by an unrelated canvas keeps the camera's light on, unless it calls `setCamera(false)` first. Nothing of the camera is sent.

**What failed:** Nothing.
