# A clone of a volume could not be told from the volume

**State.** Fixed, but for a clone that has all that its original ever said to the store.

**Found by.** The author of the holders, by reading. A model tester then showed it on the real programs.

**How it showed.** A recorder's volume was copied block by block while its spool was empty. It died with a lesson in the spool, and its replacement started on the clone under the same host name. The room's erasure was `done`, and the original had six segments.
The cautious side of the same doubt: with no archive, an idle relay died and came back on its empty disk under another name. It took that for an image, and erasures waited for the old ID until the operator forgot it.

**Cause.** Such a clone has the same bytes, inodes and births as its original.

**Fix.** A disk that is in use [keeps counting, and the store follows](../disks-and-jobs.md#generations). One that is behind the store takes a new ID, and can neither confirm for the old one nor forget it. An empty relay's disk that is not behind ends its old ID under any name.

**What is open.** A clone passes if its original stopped, or lost the store for good, within 20 s of the cloning, and no spool began or ceased to fill meanwhile. Both disks then have the same count and the same bytes, but for those seconds. Nothing can tell which is the original, and treating each as a copy would leave a holder behind at every crash.

**Test.** `TestACloneOfASpoolsVolumeIsAnotherHolder`, `TestACloneOfARelaysVolumeConfirmsNothingForIt`, `TestAnEmptyDiskEndsItsFormerIDUnderAnotherName` and `TestADiskThatTheStoreHasPassedChangesNothing`. `TestACloneOfAStoppedSpoolIsAnotherHolder` is expected to fail.

**Cost.** One small file and one write to the store each 20 s, for each recorder with lessons and each relay whose disk has reports or a draft. A disk that is put back to a snapshot counts as a clone, so the operator must forget its old ID.
