# An erasure in a backup of the archive passed for one in the archive

**State.** Fixed.

**Found by.** A model tester, at 7312fad7, on real processes: [its report](../testers-of-7312fad7-operator.md).

**How it showed.** On a machine that had a `cp -a` copy of the archive and had not mounted the original, `recordings erase --archive COPY --url …` exited 0. The archive in use kept all 12 recorded files.

**Cause.** A special case. A directory that was in use needed only its ID to count as reached, and every copy has that. It was there for file servers that keep no stamp.

**Fix.** The special case is gone. An archive at another path stands for a listed one only by its stamp.

**Test.** Since [jobs and holders](../erasures.md): `TestACopyByHandIsAnotherPlaceAndAMoveLeavesItsOriginalBehind` and `TestEraseReachesAnArchiveThatIsNotListedAndLeavesItOffTheList`.

**Cost.** If a file server shows other inode numbers or change times at each mount, `erase` must run where the archive has the cluster's path. So it must after a `chown`, until a node or a recorder has restarted.
