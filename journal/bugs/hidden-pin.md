# A tap long ago kept a shared screen small

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** After a double click on Join, or any tap on a tile, the tutor's slides were 200×93 pixels (2 of 2).

**Cause:** A tapped tile stayed enlarged for good, also one that was tapped while it was alone and so showed no change.

**Fix:** A share that begins ends the pin, and a lone tile cannot be pinned.

**Test:** `web/test/pages.test.js`: "a share is enlarged".

**Cost:** None.

**What failed:** Nothing.
