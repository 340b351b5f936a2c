# A tile changed its encoding twice a second

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** With `max-width: 100%` in a column of 400 pixels, a tile changed 38 to 62 times in 20 s, and cost a keyframe each time.

**Cause:** With the large picture the box was small. With the small picture the box was the picture's own, which counts as large. A box styled to exactly 320×180 did the same.

**Fix:** A tile remembers, until its own style changes, the width at which it followed its picture and the last box that did not. It asks for no small picture that would shrink it.

**Test:** `web/test/elements.test.js`: "a tile settles".

**Cost:** Such a tile gets the large encoding.

**What failed:** Nothing.

Its test failed once on a crowded machine, with more than two changes. It had begun to count without waiting for the join's own change to the large encoding, and now waits for that, with the same bound. The cause was [another](tile-measured-between-pictures.md).
