# The operator's page showed old figures as fresh

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** 25 s after its node was paused the page said "up, 2 people". A deleted room's people stayed "connected".

**Cause:** Requests had no timeout, and a failed refresh kept the last content.

**Fix:** A request fails after 4 s, and what it would have filled is cleared. The warning stays in view.

**Test:** `web/test/pages.test.js`: "drops figures".

**Cost:** None.

**What failed:** Nothing.
