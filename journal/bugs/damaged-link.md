# A damaged link was put down to the student's internet

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** A link that was cut in a `url`, or ended in `.` or `)`, said "Check your internet connection" (6 of 6), though its token and other URLs were whole.

**Cause:** One URL that could not be parsed failed the join, and the page called any such error unreachable.

**Fix:** The page drops trailing punctuation and unusable URLs, and joins through the node that served it if none is left. A URL that is cut and still parses cannot be told from a dead node, so that advice names the link too.

**Test:** `web/test/pages.test.js`: "a link whose end is damaged".

**Cost:** None.

**What failed:** Nothing.
