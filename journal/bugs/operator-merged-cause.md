# The operator's page could misname a freeze in merged samples

**State:** fixed

**Found by:** The journal of the operator's figures, which left it as it was.

**How it showed:** By reading: a merged sample has the worst of each level, so an empty bucket and a keyframe a minute apart read as cause and effect.

**Cause:** The page judged a merged sample as it does a whole one.

**Fix:** It names no cause that needs two levels to coincide, and says that the figures are merged. A merged uplink estimate comes from the samples that had video.

**Test:** `web/test/logic.test.js`.

**Cost:** An old freeze has no named cause.

**What failed:** Nothing.
