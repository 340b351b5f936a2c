# A repeated restore deleted every room's reports

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** With no archive, a backup was restored again after the cluster had dropped one of its erasures. Each relay deleted all earlier reports.

**Cause.** The restore set the store's cursors below the last dropped job. Each disk was then taken for one that had missed that job.

**Fix.** Only the cursor on the disk itself says whether it has missed one.

**Test.** `TestOnlyAPlaceThatHasMissedDroppedJobsIsBehind`.

**Cost.** None.
