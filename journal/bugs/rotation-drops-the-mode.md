# Rotating the token key took the file away from its group

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** `token.key` was root's, with mode 0640, and the service read it through its group. After `--rotate-token-key` it had mode 0600, so the node stopped and could not start (3 of 3).

**Cause:** a replaced file kept its owner and group, but always got mode 0600.

**Fix:** a file that its group could read, and nobody else, stays so. One that everybody could read still becomes private. That holds for backups too.

**Test:** `TestOnlyAFileThatWasSharedWithItsGroupAloneStaysShared` in `internal/platform/durable`.

**Cost:** none.

**What failed:** nothing else was tried.
