# The device that a person had switched away from was sent

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** An id followed by `true`, with no wait between them, resolved twice and left the old microphone on the air (4 of 4).

**Cause:** The choice was noted only once the device was open. The second call cancelled the opening, and went by the old choice.

**Fix:** Each call notes its wish at once. One that fails takes it back, and returns to what was last on the air, never to another device.

**Test:** `web/test/devices.test.js`: "chosen last".

**Cost:** None.

**What failed:** Nothing.
