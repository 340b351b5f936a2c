# A camera in AV1 shows wrong blocks in flat patterns

**State:** open

**Found by:** The browser test of the cover, after which every test's camera was made VP8. A model-run review of loosened checks listed that.

**How it showed:** In a camera of flat black and white bars, part of a bar keeps its old colour for a frame.

**Cause:** Chromium's real-time AV1 encoder. Two connections in one page, with no relay and no SDK, gave 10 to 25 wrong frames of 400 to 700 in seven of nine streams of 480×270. VP8 gave none, nor did AV1 at 320×180. With the content hint `detail` it is rarer: a few frames in a run of the cover's test, which has about 500.

**Fix:** None. The SDK could only give up AV1, at 2 dB for every real camera. The [filmed clip](../av1-cameras.md#a-trap) showed no such fault.

**Test:** `web/test/encodings.test.js`: "no content hint", expected to fail. The fault comes by chance, and that test passed in its first two runs. The cover's test itself runs in both codecs.

**Cost:** None.

**What failed:** The hint `detail` gave no wrong frame in the first trial and was taken for a cure, so [the cover's test failed now and then](cover-test-misreads.md). The hint `motion` seemed a cure in one stream, and gave 25, 10 and 0 wrong frames in three more. Twice the rate changed nothing.
