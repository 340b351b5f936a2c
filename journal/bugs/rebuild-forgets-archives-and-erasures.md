# A rebuilt store forgets the archives and the erasures

**State.** Fixed. The first fix, below, left the files that Cost names, and caused [another bug](trial-cluster-erases-production.md). [One archive](../one-archive.md) replaced it: a restore brings the archive's ID before any room, and nothing is written under another. `TestARestoreShowsANodeThatItsArchiveIsAMountPoint` shows that.

**Found by.** A model tester, at 2ed203ca, on real processes: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** After a rebuild with the archive not mounted, a lesson's 12 files went beneath the mount point, and `recording.ready` was sent. After another, a forgotten relay returned and kept a report that had been erased.

**Cause.** Neither a backup nor a salvage had those two lists. The nodes also start before the restore, and by then have taken the mount point for a new archive.

**Fix.** A backup has both lists, and a restore to another store writes them. Each relay goes through all erasures once an hour, since restored ones may be older than its last.
A node or a recorder takes back a marker if a restored backup names only other IDs at that location, a program wrote the marker, and the directory has no recordings. The directory then counts as not mounted. The manual's way to start an empty archive writes other text, and so still works.
A node also names its directory in `last-archive` in its data directory, which a rebuild keeps. It then writes no marker there before the restore, and tells recorders so.

**Test.** `TestANodeTakesNoEmptyMountPointForTheArchive`, `TestErasuresAndArchivesOutlastARebuild`, `TestARestoredErasureIsAppliedThoughALaterOneCameFirst`, `TestARestoreShowsANodeThatItsArchiveIsAMountPoint`, `TestOnlyTheFirstOfferAMoveAndARestoreIntoNoRoomsNameTheArchive`.

**Cost.** While a directory has no recordings, each node reads one range of the store every 5 s, and each recorder one every second.
If a node is new or has no data directory, what is written before the restore, or within 5 s of it, can still go beneath the mount point. Once a recording is there, later ones follow it. So can everything after a salvage of a store that 2ed203ca wrote last, since that has no IDs. An erasure after the backup must be repeated, like any later change.

**What failed.** A note in the data directory was first ruled out, since new machines lack it. It covers the usual rebuild, though. On new machines, a mount point is just like a new cluster's archive until the restore.
Moving recordings out of it then was ruled out, since another cluster's backup with the same path would empty a live archive. Writing the marker only with the first file fails because a refused join makes a report. Removing the marker in the restore reaches only one machine's mount point.
