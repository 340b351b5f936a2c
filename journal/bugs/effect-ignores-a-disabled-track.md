# An effect went on sending a track that the page had disabled

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** a page muted its own microphone and camera with `enabled = false`. With effects set, the tutor still heard and saw them.

**Cause:** an effect gets a clone, whose `enabled` is its own.

**Fix:** each change of the input's `enabled` is passed to the clone and to the result. A result that the page has disabled itself stays so.

**Cost:** none. The mute takes hold at the SDK's next look, since a disabled track fires no event.

**Test:** `web/test/wishes.test.js`.
