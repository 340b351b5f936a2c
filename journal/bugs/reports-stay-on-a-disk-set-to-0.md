# With `report-disk-mb: 0`, earlier reports can be neither read nor erased

**State.** Fixed.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** The report was empty, with nothing in `missing`. `recordings erase` exited 0, and the report's files stayed on two disks. By the code they never expire. 3 of 3 runs. It was seen again on a build with the first fixes.

**To repeat it.** Hold a lesson with no `archive`, and wait for its report's files. Restart each node with an `archive` and `report-disk-mb: 0`. Read the report, erase it, and look in the data directories.

**Cause.** `prepareReports` in `internal/node/reports.go` opens no disk at 0, so reading, uploading, expiry and erasure all pass it by.

**Fix.** A data directory that has a `reports` folder is always read, erased and expired. With 0 it takes no new part, and its files move to the archive or to other nodes.

**Test.** `TestADiskThatTakesNoMoreReportsIsReadAndThenEmptied`, `TestADataDirectoryCountsWhileItMayHoldReportsOfItsOwn`.

**Cost.** None.
