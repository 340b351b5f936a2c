# A tab was still heard after a board had taken its place

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** a tutor shared a tab and then a canvas, both with `{audio: true}`. The student saw the canvas and heard the tab, which was still captured.

**Cause:** the capture stayed open under a page's track, as a camera does, and `true` was taken for its sound.

**Fix:** a page's track ends the capture, and `true` is only the sound of the picture that is sent.

**Cost:** a track that a page has made from the SDK's capture of a screen stops when it is given to `setScreen`. An effect does that job.

**Test:** `web/test/wishes.test.js`.
