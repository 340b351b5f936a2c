# A year's attendance could not be backed up, and four busy rooms stopped a restore

**State:** fixed. a952c4fe has it.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** with 5,000 rooms of 1,248 visits, `backup` timed out and took 3 GB on the relay. With four rooms of 20,000 visits, `restore` stopped at a body that was too large.

**Cause:** pages were bounded in rooms, and a room has no bound.

**Fix:** a backup's page ends after 2 MB, and the command saves its rooms without decoding them. A restore sends a room in parts of under 400 KB. The record says how far it has got, so a half-restored room neither reads nor backs up as a whole one.

**Test:** `TestEveryVisitAndEventSurvivesARestoreAndABackupInBoundedPages` in `cmd/brightrelay`, and `TestARestoreThatStopsAnywhereShowsItAndAnyLaterBackupCompletesIt` in `internal/store/room`.

**Cost:** a relay still holds up to 17 whole rooms beyond those 2 MB. In mid-upgrade, a node of a952c4fe reads a half-restored room as whole.

**What failed:** on paper, writing a room's pages before its record. Pages of a restore that was never finished would have belonged to no room.
