# After a trial of its copy, a backup did not wait again

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a file was restored beside the live cluster, whose relays could not be forgotten. As the manual says, a copy without `urls` was restored and they were forgotten.
The file was then restored again. That and a removal were acknowledged, and the member still played on an old relay.

**Cause:** the store remembered the first restore of the file, and took the second for a repeat, which waits for no relay that has been forgotten since.

**Fix:** when a restore takes the URL from an awaited relay, the other restores that name the relay no longer count as begun (`voidOtherRestores` in `internal/store/leftout.go`).

**Test:** `TestABackupWaitsAgainAfterEachTrialOfItsCopy` in `internal/store`.

**Cost:** the file then waits again for all its relays, also for those that were rightly forgotten.

**Limit:** a node of 1fc6ab4 that is given the copy behaves as before.
