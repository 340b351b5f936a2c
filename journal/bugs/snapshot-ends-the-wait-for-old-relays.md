# A store that was made from a snapshot ended the wait for old relays

**State:** fixed by [one rule for all waits](../ending-a-wait.md), which replaced the patch below. A snapshot that is newer than the backup is [an assumption](../assumptions.md).

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** new machines got an external etcd from an older snapshot, and the latest backup was restored there while one old relay still ran. The restore and a removal were acknowledged, and the member played on.
It took either new machines with the old names, or a new store that had passed the backup's revision.

**Cause:** a snapshot keeps the store's identity and uses its revisions again. So the old relay's answer at its URL passed for that of its successor, and the backup for one of the new store's past.

**Fix:** `/healthz` names the process too, and at an earlier URL any other process than the registry's is a namesake.
`restore` gives the backup's mark, and a store that lacks it waits for the backup's relays like any other store. The mark is in the query, since released nodes refuse an unknown field in the body.

**Test:** `TestAnEarlierRelayIsKnownByItsProcessThoughItsStoreHasTheSameIdentity` in `internal/node`, `TestOnlyABackupWhoseMarkTheStoreHasBeginsNoWait` in `internal/store`, and `TestARestoreGivesTheBackupsMarkInItsFirstCall` in `cmd/brightrelay`.

**Cost:** one more read in a restore. A store's own backup that is over 1,000 backups old now waits for those of its relays that are not heard.

**Limit:** a backup without a mark, such as one from a disk, still goes by revisions. So does a node or a command of 1fc6ab4.

**What failed:** on paper, taking every backup without a mark for another store's. To restore one deleted room would then hold up all changes, for any relay that was retired since.

**Still open:** a model-run outside test of the fix gave the new machines new names, and forgot the dead relays that `restore` named. The old relay that still ran was listed as `up`, a removal was acknowledged, and the member played on (4 of 4; 2 of 2 on 1fc6ab4).
By the code, the snapshot's registry has that process, so the new nodes hear it, and `silentOf` in `internal/control/api/origin.go` takes being heard for having joined. The first script had stopped before the forgets, and so passed.
Untried: counting a relay as back only once it has written to this store since the restore began.
