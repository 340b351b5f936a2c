# A restore never finished on slow disks

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** on disks that took 0.6 s to sync, plain changes succeeded, but four runs of `restore` did not finish 5,000 rooms (3 of 3).

**Cause:** all the transactions of a page of 500 rooms must end within one call's 2.5 s, and the command repeated the same page.

**Fix:** once a page has been `unavailable` for all of `--wait`, the command goes on in pages of 50. They keep the failed page's `run`, so each room is counted once.

**Test:** `TestARestoreGoesOnInSmallPagesIfTheStoreIsTooSlowForLargeOnes` in `cmd/brightrelay`.

**Cost:** if the store is lost during a restore, the command takes twice as long to give up.

**What failed:** nothing.
