# A backup of a new, empty store replaced the only one of the lost store

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a store of one lost its disk, and founded an empty store. The periodic `backup` then replaced 300 rooms with none (3 of 3). So did a second run of the runbook's salvage.

**Cause:** the command did not look at the file that it replaced.

**Fix:** a file that has rooms, and does not name the same store, is first copied to a name with its date.

**Test:** `TestABackupOfANewStoreKeepsTheLastOfTheOneBefore` in `cmd/brightrelay`.

**Cost:** the old file is read, so it must be readable. One more file with people's names is left after each rebuild, and after the first backup over one of 4f52032 or earlier. The operator must restore that file, and not the latest.

**What failed:** on paper, refusing to write. Periodic backups would then stop after every rebuild.
