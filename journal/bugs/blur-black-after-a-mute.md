# The manual's steps for a blur after a mute gave a black picture

**State:** fixed, in the manual.

**Found by:** A model-run outside test of the clients.

**How it showed:** After `false`, the manual said to open the camera and make the track again. But `true` sent the page's old track, which had lost its source, and opened nothing.

**Cause:** The manual left out a step: the page must first stop its old track.

**Fix:** The manual has that step, and says what `true` does.

**Test:** `web/test/devices.test.js`: "takes the place of the page's own track".

**Cost:** None.

**What failed:** Opening the camera at `true` was considered. The SDK cannot tell a blur from a drawing or from a blur of a clone, so an unmute would show a camera that the person had covered.
