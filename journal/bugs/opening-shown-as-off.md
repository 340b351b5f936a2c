# A device that was opening was shown as off

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** Just after a load the buttons read "Unmute" and "Start video", and both devices then went live with no press (3 of 3). A second press did not cancel the first.

**Cause:** The buttons and the tile read `lesson.devices`, which is null while a device opens.

**Fix:** They go by the choice. A device that is on and not yet open is shown as starting, and a press switches it off.

**Test:** `web/test/choice.test.js`, in Chromium and Firefox.

**Cost:** None.

**What failed:** Nothing.
