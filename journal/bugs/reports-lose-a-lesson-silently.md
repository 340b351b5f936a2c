# Reports lose a lesson, and name nothing as missing

**State.** Fixed.

**Found by.** A model-run outside test, at a952c4fe.

**How it showed.** In four ways. A report fell from 49 s to 9 s after its relay restarted and refused a join. It lost its first 40 s when the partner crashed, and the relay 20 s later. It was gone after a rolling restart beside a frozen archive, which also made reads hang. And the sweep deleted all reports where `archive` was the data directory.

**Cause.** The partner took the new process's word for the copies of the earlier one. A new partner got only new entries. A directory's calls heed no context, so a hung write never fell back to the disk. The upload took each file for a copy of itself.

**Fix.** Copies are kept by the process that made them. When the partner's process changes, the relay writes its open parts at once, and without an archive gives the files to another relay. Each use of the archive runs in a goroutine that its caller can leave behind, and such a write still looks for an erasure when it lands. A data directory that is the archive is not also the disk.

**Test.** `TestARestartedRelayReleasesNoCopyOfItsEarlierProcess`, `TestAReportOutlastsItsPartnersCrashAndThenItsRelays`, `TestAnArchiveThatHangsCountsAsDown`, `TestADataDirectoryCountsWhileItMayHoldReportsOfItsOwn`.

**Cost.** One more file for each running lesson at a change of partner. A hung archive holds a bounded number of threads.
