# The operator's page kept one table of a node that had stopped answering

**State:** fixed.

**Found by:** the project's browser tests, on a busy machine.

**How it showed:** the page said that the node does not answer, above a table that had it `up`.

**Cause:** the node was paused between the two requests of one refresh, and only the unanswered one's table was cleared.

**Fix:** a request with no answer clears both tables.

**Test:** "the operator's page drops figures that it cannot renew" in `web/test/pages.test.js`. It meets this order only by chance, so it does not show the fix in every run.

**Cost:** none.

**What failed:** nothing else was tried.
