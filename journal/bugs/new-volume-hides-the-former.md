# A new volume at the archive's path hid the former one from erasures

**State.** Fixed. The first fix, below, missed a copy that takes its original's path. With [one archive](../one-archive.md) a copy is another place, by its marker's inode and birth time, so its original stays a holder. `TestACopyByHandIsAnotherPlaceAndAMoveLeavesItsOriginalBehind` shows that.

**Found by.** A model tester, at 7312fad7, on real processes: [its report](../testers-of-7312fad7-operator.md).

**How it showed.** An operator mounted a new volume at the archive's path and marked it, as the manual says. `DELETE /report` got 204 and `recordings erase` exited 0. The former volume kept 12 recorded files and both reports.

**Cause.** An erasure was judged by location, so one erasure at a path settled every use of that path.

**Fix.** Each marker's ID at a path is an archive of its own, and each must be reached. `forget-archive` of the present path drops the other IDs, as it drops a bucket's other servers.
It lists the present volume first, since a path with no use would let an empty mount point pass for a new archive.

**Test.** `TestEraseFailsWhileTheArchiveIsNotMountedOrAnotherVolumeHasItsPath`.

**Cost.** After a change of volume, erasures fail until one `forget-archive`. The same goes for a marker that was lost and made again, or that [was taken back from a mount point](rebuild-forgets-archives-and-erasures.md).

**What stays open.** A copy has the original's ID, and differs only by its stamp. But `chown` changes the stamp too, and the upgrade asks for one. Judging by stamps would fail every erasure after that, or on a file server that keeps none.
A fix left to try is to note the marker's inode apart from its change time.

**What nearly failed.** A recorder that runs through the change can list the old ID with the new stamp. So a stamp counts only together with its ID.
