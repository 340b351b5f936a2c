# The cover's browser test saw steps back that nobody was shown

**State:** fixed

**Found by:** CI, which failed "in AV1, a lossy path gets copies of the sound and a cover".

**How it showed:** With three copies on five cores, it failed in 5 of 36 runs, each time with "steps back in time".

**Cause:** Two faults of the test.

- In all five, [AV1 had left a block stale](av1-wrong-blocks.md), so that a bar was misread and the time was 2048 ms ahead for a frame. The test relied on the content hint `detail` to prevent that, and it does not. Most runs had a few misread frames, but only one that lands ahead of the next frame looks like a step.
- In one of them, the test also counted frames that had waited in its own queue from before their track was played, and saw a step of 164 ms.

Its clock also wrapped every 4.7 hours, which would have failed one run in 800.

**Fix:** The camera draws the time in five rows, each with the bits in other places, and three rows decide. Of 21,735 frames, 357 had one wrong row for some bit, and none had two. A track is read afresh each time that it is taken up. The clock starts with the test.

**Test:** `web/test/cover.test.js` still allows no step back, and now also no time that was not drawn.

**Cost:** None.

**What failed:** The step of 164 ms was first taken for the SDK's. The worker's log showed that those frames had been decoded before the switch.
