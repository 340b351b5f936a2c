# A pending restore named only the relays of its first pending page

**State:** fixed.

**Found by:** a model's reading of the code.

**How it showed:** in a test only. With pages that waited for three relays, the command named one. The operator would have learnt of the others one run at a time.

**Cause:** the command gave up at the first page that outlasted `--wait`, and an answer to `wait=false` named nobody.

**Fix:** that answer names the silent relays that may carry the page's rooms. The command then gives one try to each page that named a relay which it has not asked about.

**Test:** `TestAPendingRestoreNamesTheRelaysOfEveryPage` in `cmd/brightrelay`.

**Cost:** up to 3 s for each further relay.

**What failed:** nothing. The same reading noted that `wait=false` is `pending` even if no relay is awaited. That is as documented, and stays: no relay was asked, so nothing can be acknowledged.
