# A clone of a volume cannot be told from the volume

**State.** Open.

**Found by.** The author of the holders, by reading. A model tester then showed it on the real programs.

**How it showed.** A recorder's volume was copied block by block while its spool was empty. It died with a lesson in the spool, and its replacement started on the clone under the same host name. The room's erasure was `done`, and the original had six segments.
The cautious side of the same doubt: with no archive, an idle relay died and came back on its empty disk under another name. It took that for an image, and erasures waited for the old ID until the operator forgot it.

**Cause.** Such a clone has the same bytes, inodes and births as its original.

**Why it is open.** A count on the disk that the store also keeps would show a clone that is behind. But a disk that has gone back to a snapshot looks the same, and a spool fills while the store is down, so the count may be stale just when it matters. That was only thought through, and not built.

**Test.** `TestACloneOfASpoolsVolumeIsAnotherHolder` and `TestAnEmptyDiskKeepsItsIDUnderAnotherName` are expected to fail.
