# A reload switched the microphone and the camera on

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** A student muted, stopped their video, reloaded and joined. The tutor saw and heard them, every time. "Join again" did the same, and forgot the chosen microphone.

**Cause:** The classroom switched both on at each load, and stored nothing.

**Fix:** `web/pages/choice.js` holds what the person chose for each device, and keeps it in the tab's session storage. A device that fails or is unplugged is stored as off, since that is what they were last shown. The end of a lesson releases the devices, and is not stored.

**Test:** `web/test/choice.test.js`, in Chromium and Firefox.

**Cost:** Where the browser forbids that storage, the page cannot know the choice, and starts with both off.

**What failed:** Nothing.
