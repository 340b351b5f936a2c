# An erasure succeeds and leaves files in another archive

**State.** Fixed, but for the archives that Cost names.

**Found by.** A model tester, at 2ed203ca, on real processes: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** While nodes were being given an `archive`, an erasure at one that still lacked it got 204, and the report stayed there. After a change of archive, `recordings erase` exited 0 and left a recording and three reports in the former one.

**Cause.** Both went by the present setting of the one node that took the call.

**Fix.** An erasure succeeds only if it has reached every place where the data may be. The store keeps each use of a location, with its marker's ID and whether a node was the user. The node erases reports at each location that a node has used, and the command erases everything at all of them.
A location that is out of reach fails the erasure, unless its ID was found at another. `recordings forget-archive` takes one off the list. Each hour, one node also applies to its archive the erasures of which that has no note.

**Test.** `TestAnErasureReachesAnArchiveThatItsNodeLacksOrFails`, `TestEraseReachesEveryArchiveThatWasUsedOrFails`.
`TestAnErasureFailsWhileACopiedArchivesOriginalIsNotMounted` is expected to fail. An archive of version 0.5 has no test, since that needs its program.

**Cost.** Erasures fail while a former archive is out of reach and not forgotten, and at a node that cannot yet reach a new one. The archive is listed once an hour for each erasure that the store keeps.
Version 0.5 noted no location, so an archive that only it has used is not known. If an archive is copied with its marker and the original is unmounted, it counts as moved.
A location does not name its S3 server, so a bucket of the same name on a former server is missed too. That was found by reading.

**What failed.** Having every relay erase its own archive was ruled out. It misses an archive that no relay has any more, and has each list every day's folder within the 1.5 s of a call.
One record for each location would not do, since a recorder's would replace a node's, and nodes need not reach a recorder's own archive.
