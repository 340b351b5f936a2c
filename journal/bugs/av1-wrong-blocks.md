# A camera in AV1 shows wrong blocks in flat patterns

**State:** open

**Found by:** The browser test of the cover, after which every test's camera was made VP8. A model-run review of loosened checks listed that.

**How it showed:** In a camera of flat black and white bars, part of a bar keeps its old colour for a frame.

**Cause:** Chromium's real-time AV1 encoder, in its mode for cameras. Two connections in one page, with no relay and no SDK, gave 10 to 25 wrong frames of 400 to 700 in seven of nine streams of 480×270. VP8 gave none, nor did AV1 with the content hint `detail`, or at 320×180.

**Fix:** None. The SDK could only give up AV1, at 2 dB for every real camera, or mark cameras as `detail`, which has them encoded as screens. The [filmed clip](../av1-cameras.md#a-trap) showed no such fault. A page that sends drawings as its camera can set that hint itself.

**Test:** `web/test/cover.test.js`: "no content hint", expected to fail. The fault comes by chance, and that test passed in its first two runs. The cover's test itself runs in both codecs.

**Cost:** None.

**What failed:** The hint `motion` seemed a cure in one stream, and gave 25, 10 and 0 wrong frames in three more. Twice the rate changed nothing.
