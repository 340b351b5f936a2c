# The classroom misreported devices that failed

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** With both devices refused, the notice named only the camera. A capture of the screen that the system refused gave no word. The list showed a microphone that had failed to open, and "Off" for one that was picked while muted.

**Cause:** The notice had room for one message, every `screen_denied` passed for a closed picker, and the list was filled once from the open track.

**Fix:** The notice has a line for each device. Chromium's error names a system's refusal. Other browsers' does not, so there a closed picker gets a short hint too. The list follows the live device, or else the choice.

**Test:** `web/test/pages.test.js`, `web/test/choice.test.js` and `web/test/classroom.test.js`. The system's refusal is played by the test, with Chromium's words for it as we know them, and was not seen on a real system.

**Cost:** None.

**What failed:** Nothing.
