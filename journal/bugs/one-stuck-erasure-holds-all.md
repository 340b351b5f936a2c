# One stuck erasure held up all later ones

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A symbolic link or Object Lock kept one room's file. Other rooms' erasures stayed `pending`, their links stayed `preparing`, and the 502nd erasure removed nothing. Two testers found it.

**Cause.** A holder had one cursor, and read only the 500 jobs after it.

**Fix.** It also has the last job that it has tried, and ranges of those that failed. New jobs come first. See [the design](../disks-and-jobs.md).

**Test.** `TestAJobThatFailsHoldsUpNoOther`, `TestOnlyStuckJobsStayOwedHoweverManyThereAre`, `TestANewJobComesBeforeSlowFailures`, `TestAJobIsDoneThoughAnEarlierOneHasFailed`, and both models of holders.

**Cost.** Up to 30 KB in a holder's record. A write by a node of 0.7, or a restore, has the jobs behind a stuck one applied again.
