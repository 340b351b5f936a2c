# An erasure was done while Object Lock kept a file that had come late

**State.** Fixed. [A report's part did the same](locked-part-after-the-archives-word.md).

**Found by.** The model of recordings' holders, in 1 of 1,000 seeds. It was not shown on the real programs.

**How it showed.** A child was erased in a lesson's first seconds, while her first segment was on its way to a slow bucket. The erasure was `done`, and the bucket had that segment.

**Cause.** Another recorder confirmed for the archive, which had nothing of her yet. The writer then failed to remove its file, but left a lock to the archive's own holder. With one cursor it had to, or it would have held up every later job.

**Fix.** A spool owes a job for as long as a lock keeps any of its files. When the spool leaves the list, the archive inherits just the jobs that it owes.

**Test.** `TestALockedFileThatComesAfterTheArchivesWordKeepsItsErasurePending` and `TestAnArchiveInheritsOnlyWhatAForgottenSpoolOwes`.

**Cost.** An erasure under Object Lock also waits for the running recorders, and each of those tries it twice a round.
