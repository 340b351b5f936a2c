# An erasure succeeds and leaves files in the original of a cloned archive

**State.** Fixed while the original is mounted, and for a bucket of another name. Open for an original that is not mounted, and for a replica of the same name on another server.

**Found by.** A model tester of [the fix that caused it](trial-cluster-erases-production.md), on real processes: [its report](../testers-of-fixes-trials-and-clocks.md). No release had it in this form.

**How it showed.** An archive's volume was copied block by block, and the copy became the nodes' `archive`. `DELETE /report` got 204 and `recordings erase` exited 0. The original, still mounted, kept a report and 8 recorded files.
The same happened when an archive was renamed, a second one was used at its former path, and the nodes then went back to the first.

**Cause.** A former archive that is not adopted is left alone, and passes if the erased one has a stamp that was seen there. A clone keeps the marker's inode and change time, and so its stamp. S3 replication keeps a file's date, by its documentation.

**Fix.** The stamp counts only if the former location does not show itself to be another archive. A directory with a marker must be the very directory that was erased, and a bucket must have the same name and prefix. Otherwise the erasure fails until that location is adopted or forgotten.

**Test.** The stamps and their tests went with [jobs and holders](../erasures.md). `TestACopyByHandIsAnotherPlaceAndAMoveLeavesItsOriginalBehind` and `TestEraseWaitsForAnotherArchiveAndTouchesItOnlyIfGivenIt` cover a copy of the files. A block clone is an assumption of [the promises](../../docs/promises.md), and has no test. `TestABucketOfTheSameNameOnAnotherServerIsAnotherPlace` covers a replica.

**Cost.** A share that is mounted at both paths, as two devices, needs an adoption.

**What failed.** Nothing on a clone differs from its original but the device's number, and that also changes with each mount and machine. So a clone whose original is away looks just like the original at another path, which must pass.
