# A cover that never showed left the picture paused for good

**State:** fixed. It came with [the wait for the large encoding](small-ahead-of-large.md), and was in no release.

**Found by:** a model-run outside test of that fix.

**How it showed:** at 6% loss an element stayed paused on its last small picture for the 40 s that were watched, while frames were decoded. That was in a Chromium without `VideoFrame.metadata()`, and in Firefox inside a frame with `display: none` (3 of 3 each).

**Cause:** the wait had a limit of 2 s, but only the cover looked at it, when it took a frame. In those pages it takes none.

**Fix:** the limit is with the one who waits, in `web/sdk/encodings.js`.

**Test:** "a picture waits for the large encoding for two seconds at most" in `web/test/adapt.test.js`.

**Cost:** in such pages a return to the large encoding stands still for the whole 2 s.

**What failed:** the first version read the large encoding of a track that has none. Its unit test passed, and no browser could join.
