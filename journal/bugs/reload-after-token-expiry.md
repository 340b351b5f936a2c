# A reload locked a member out once the link's token had expired

**State:** fixed

**Found by:** A model-run outside test of an earlier release in browsers.

**How it showed:** The lesson ran on renewed tokens, and a reload then said that the link did not work.

**Cause:** The SDK kept renewed tokens to itself, so the page had only the link's.

**Fix:** The SDK fires `token`, and the classroom keeps it in the tab's session storage beside the token that it replaces.

**Test:** `web/test/pages.test.js`: "a reload gets in".

**Cost:** None.

**What failed:** Nothing.
