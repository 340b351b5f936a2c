# Relays that were forgotten to try a backup out were never awaited again

**State:** fixed. [One rule for all waits](../ending-a-wait.md) has since replaced the patch below.

**Found by:** a model's reading of the code.

**How it showed:** in a test only. The manual's trial restores a copy of a backup and forgets its relays, which still run. A later, real restore into that cluster waited for none of them.

**Cause:** the store remembered whom it had awaited by the store that a backup was of, and not by the backup.

**Fix:** it goes by a digest of the whole origin, which now has the backup's revision. The trial's copy has no URLs, so even its own original counts as another backup.
A backup of this store from a revision that it has not reached shows that the store went back, and is awaited like another store's.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestOnlyABackupWhoseMarkTheStoreHasBeginsNoWait` in `internal/store`.

**Cost:** a relay that is gone must be forgotten once for each backup that lists it. The last 16 restores are remembered.

**What failed:** a second restore of the very same file cannot be told from the repeat that the manual asks for, so it does not wait again.
