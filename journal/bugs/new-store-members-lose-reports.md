# The steps for changing the store's members delete all reports

**State.** Fixed.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** After the store grew from three to five, a lesson's report was empty, with nothing in `missing`. Emptying only `store` in each data directory kept it. 3 of 3 runs. It was seen again on a build with the first fixes.

**To repeat it.** Hold a lesson with no `archive`. Back up, stop all nodes, start five with empty data directories, and restore.

**Cause.** docs/store.md says to use empty data directories. Those now hold the reports, which no backup has.

**Fix.** The steps move only the folder `store` away, and say why.

**Test.** None in CI, since the fault was the manual's. The tester's case follows the new steps and keeps the report.

**Cost.** None.
