# An erasure succeeds and leaves files in another archive

**State.** Fixed, but for what no design can close.

**Found by.** A model tester, at 2ed203ca, on real processes: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** While nodes were being given an `archive`, an erasure at one that still lacked it got 204, and the report stayed there. After a change of archive, `recordings erase` exited 0 and left a recording and three reports in the former one.

**Cause.** Both went by the present setting of the one node that took the call.

**Fix.** An erasure succeeds only if it has reached every place where the data may be. The store keeps each use of a location, with its marker's ID and whether a node was the user. The node erases reports at each location that a node has used, and the command erases everything at all of them.
A location that is out of reach fails the erasure, unless it was found at another. A copy has the same ID, so that goes by a stamp: the marker's inode and change time, or in a bucket its date.
A bucket's use names its server, and one on another server needs the same stamp too. A former archive must be [adopted](trial-cluster-erases-production.md). `recordings forget-archive` takes one off the list. Each hour, one node also applies to its archive the erasures of which that has no note.

**Test.** `TestAnErasureWaitsForAnArchiveThatOnlyAnotherNodeHas`, `TestEraseFailsWhileTheArchiveIsNotMountedOrAnotherVolumeHasItsPath`, `TestACopyByHandIsAnotherPlaceAndAMoveLeavesItsOriginalBehind`.

**Cost.** Erasures fail while a former archive is out of reach and not forgotten, and at a node that cannot yet reach a new one. The archive is listed once an hour for each erasure that the store keeps.
An archive that was moved to another file system must be forgotten at its former location. A node whose key cannot list the marker takes a bucket of its own name on any server for its own, and so does everyone if no use has a stamp.
Version 0.5 noted no location, so an archive that it left before the upgrade is not known. No fix is possible: the store is the same whether or not there was one, and failing every erasure of an upgraded cluster would break the many that had none.

**What failed.** Having every relay erase its own archive was ruled out. It misses an archive that no relay has any more, and has each list every day's folder within the 1.5 s of a call.
One record for each location would not do, since a recorder's would replace a node's, and nodes need not reach a recorder's own archive.

**How it ended.** Each place of an archive is now a holder, for which [a job](../erasures.md) waits. `TestEraseWaitsForAnotherArchiveAndTouchesItOnlyIfGivenIt` in `cmd/brightrelay` shows it. An archive that only 0.5 used, and a block clone, leave the store as it would be without them, so they are stated as an assumption. The test that expected the first to fail is gone.
