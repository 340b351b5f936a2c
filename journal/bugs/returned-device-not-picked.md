# A device that had come back could not be picked

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** A headset was unplugged, the student unmuted on the default, and picked the headset again. The call resolved, and the default stayed on the air (2 of 2).

**Cause:** The SDK compared the id with the last one asked for, and not with the one that it had opened.

**Fix:** The open track is kept with the id under which it was opened.

**Test:** `web/test/devices.test.js`: "has come back".

**Cost:** None.

**What failed:** Nothing.
