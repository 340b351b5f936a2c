# An API key with curly quotes broke the operator's page

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** The page showed a script error, and its form was gone until a reload.

**Cause:** `fetch` throws for a header with such characters, and only a 401 brought the form back.

**Fix:** Such a key is treated as any wrong key.

**Test:** `web/test/pages.test.js`: "just a wrong key".

**Cost:** None.

**What failed:** Nothing.
