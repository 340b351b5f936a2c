# The backup and restore commands of 4f52032 drop a backup's list of relays

**State:** open. The manual says to upgrade the commands too.

**Found by:** a model-run outside test of 5cfdcbc.

**How it showed:** with every node new, either old command exited 0. A removal was then acknowledged while a relay that was left out of the rebuild served the member (3 of 3).

**Cause:** only the command carries `origin` from the node to the file and back, and the file is still of version 1.

**Fix:** none. A node could refuse a restore without an origin, but that would break programs that follow the released manual, and older backups have none.

**Test:** `TestARestoreByAnEarlierCommandWaitsForTheBackupsRelays` in `internal/node` sends only the rooms, as the old command does. It is expected to fail.

**Cost:** none.

**What failed:** nothing was tried.
