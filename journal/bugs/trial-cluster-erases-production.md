# A restore drill erases production's recordings

**State.** Fixed for a cluster that is restored from a backup. Open for one that starts on a copy of the store itself.

**Found by.** The author of [the change that caused it](rebuild-forgets-archives-and-erasures.md) noted it as a cost. A model tester showed it on real processes: [its report](../testers-of-fixes-archives.md). No release had it.

**How it showed.** A trial cluster with its own archive was restored from production's backup, as the manual says. `recordings erase` there removed the room's 12 files from production's directory, and in another run from its bucket. `DELETE /report` removed production's report.
A trial whose archive was a copy of production's also took the spool of production's stopped recorder on the same machine.

**Cause.** A backup's archives counted as the restored cluster's own. Nothing tells a drill from a rebuild, since the same commands make both. A copy of an archive has the same ID, so it passed for a move.

**Fix.** A cluster removes files only where one of its own nodes or recorders has been, and takes only the spools of such places. A location that only a backup names fails the erasure, and nothing there is changed. `recordings adopt-archive` makes it the cluster's own, and `forget-archive` drops it.

**Test.** `TestATrialClusterErasesNothingInTheArchiveOfItsBackup`, `TestANodeErasesInARestoredArchiveOnlyOnceItsClusterHasUsedIt`, `TestAMovedArchiveGetsTheSpoolOfItsFormerLocation`.
`TestACopyOfAStoreErasesNothingInTheOriginalsArchive` is expected to fail.

**Cost.** After a rebuild, erasures fail until each former archive is adopted or forgotten. So does the command for a recorder's own archive, until that is adopted or the recorder restarts. A recorder asks a relay once a second while it sees a spool with its archive's ID that it may not take.

**What failed.** Two designs were ruled out. Skipping a backup's archives would let an erasure after a real rebuild succeed and leave files. `--earlier-nodes-stopped` proves nothing, since a drill gives it too.

**Left to try.** An etcd snapshot or a cloned disk brings the uses with no mark of a restore. Each use could name its node's URL, and count only while the cluster has a living relay there. That would also stop erasures after all machines have been replaced, and a recorder has no URL.
