# Sound stayed paused after its element was moved

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** A page took a tile with `person.audio` out and put it back. The picture played again, and the sound did not, in both browsers.

**Cause:** The SDK answered `pause` only on video elements.

**Fix:** It answers it on both. If the browser refuses, `soundblocked` fires.

**Test:** `web/test/elements.test.js`: "the sound goes on".

**Cost:** A page cannot silence someone with `audio.pause()`. It has `volume`, `muted` and `view("off")`.

**What failed:** Nothing.
