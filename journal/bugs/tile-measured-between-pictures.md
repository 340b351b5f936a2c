# A tile was measured while it had no picture

**State:** fixed

**Found by:** "a tile settles" in `web/test/elements.test.js`, which failed one run in four under load.

**How it showed:** With `max-width: 100%`, a tile changed its encoding four times in place of two.

**Cause:** Between two tracks an element has no picture, and its box is 300×150. The tile took that for an unsized element and asked for the large encoding. If that came before the small one's first frame was shown, the tile had learnt nothing, and tried again.

**Fix:** A tile keeps its size while it is between pictures. It also measures only in the observer's call, so that it never holds a new picture against an old box.

**Test:** "a tile keeps its size between two pictures" in `web/test/tile.test.js`, and "a tile settles", which is unchanged.

**Cost:** None.

**What failed:** An earlier guess blamed the join's own change of encoding. A log of each measurement showed this cause.
