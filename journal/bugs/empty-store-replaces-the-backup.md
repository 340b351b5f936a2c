# A backup of a new, empty store replaced the only one of the lost store

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a store of one lost its disk, and founded an empty store. The periodic `backup` then replaced 300 rooms with none (3 of 3). So did a second run of the runbook's salvage.

**Cause:** the command did not look at the file that it replaced.

**Fix:** a file that has rooms, and does not name the same store, is first copied to a name with its date.

**Test:** `TestABackupOfANewStoreKeepsTheLastOfTheOneBefore` in `cmd/brightrelay`.

**Cost:** the old file is read, so it must be readable. One more file with people's names is left after each rebuild, and after the first backup over one of 4f52032 or earlier. The operator must restore that file, and not the latest.

**What failed:** on paper, refusing to write. Periodic backups would then stop after every rebuild.

## Nodes that name no store, and a store that has gone back

**State:** fixed. A later model-run outside test replaced 300 rooms with none in two more ways: with a node of 4f52032 (3 of 3), since two unnamed stores compared equal, and with a store of one on an old disk image (2 of 2).

**Fix:** the file is also kept if the store's revision is below the file's, or if neither names its store and one of the file's rooms is gone.

**Test:** `TestABackupIsKeptUnlessTheNextIsKnownToFollowIt` in `cmd/brightrelay`.

**Cost:** until the nodes are upgraded, each backup after a room was deleted or expired leaves one more file.

## A store that has gone back, and has since passed the file's revision

**State:** fixed. It was found by reading the last fix.

**Cause:** a store that goes back uses its revisions again, so it looked like one whose rooms had been deleted.

**Fix:** once a backup's revision is fixed, the node writes a random mark into the store, and the file holds it. A store that has that mark has the whole backup in its past. Any other file is kept.
If neither backup has a mark, the file is kept when one of its rooms is gone.

**Test:** `TestABackupIsKeptIfItsStoreHasGoneBackAndThenPassedIt` in `cmd/brightrelay`.

**Cost:** a write of up to 15 kB for each backup, and 2.5 s if the store takes no writes. One more file is left by the first backup after the upgrade, and by one over a file that is 1,000 backups old.
With nodes of earlier releases, a store that went back and lost only changes within rooms is still not noticed.

**What failed:** on paper, putting the mark in `origin`. Nodes of 1fc6ab4 would refuse that field, and restore without waiting for the backup's relays.

**A further cost of the mark:** it is a write, so on a full disk it can stop a quiet store, as any other would. That backup succeeds, and later ones fail until there is space. A model-run outside test saw this in 3 runs of 3 with 1,200 rooms.
