# `restore` waited for a lost relay on every page

**State:** Fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a relay that had carried lessons was lost with the store. Restoring 4,000 rooms took 95 and 101 s, against 2 s, and the later rooms did not exist meanwhile.

**Cause:** the command repeated each pending page for all of `--wait` before it stored the next.

**Fix:** after the first pending page, it stores the rest with `wait=false`. It then confirms them in turn, and gives up at the first that outlasts `--wait`. The same case takes 32 s, nearly all of it in waits that do not grow with the backup.

**Test:** `TestARestoreStoresAllPagesBeforeItWaitsAndThenConfirmsEach` in `cmd/brightrelay`, and `TestARestoreThatDoesNotWaitIsStoredAndNeverAcknowledged` in `internal/control/api`.

**Cost:** a new query parameter, which a node of 4f52032 or earlier ignores: there a pending page still takes 3 s. Pages after a pending one are sent twice. With a backup that lists no relays, one run names only those that its first pending page waits for.

**What failed:** putting off only the repeats was considered. The node itself waits 3 s on each pending page, which is half an hour for 300,000 rooms.
