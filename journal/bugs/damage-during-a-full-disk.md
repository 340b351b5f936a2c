# A disk that was damaged while it was full started unchecked

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools, from the code alone.

**How it showed:** only in a test. A member that its parent had restarted waited for space, and answered a survey. A bit of its log then flipped, and it started etcd on that log.

**Cause:** it went by the check that it had made for the survey. [Looking at the files' dates](disk-changes-while-it-waits.md) shows a disk that is swapped, but not one that fails.

**Fix:** after any wait for its disk, a member checks it afresh.

**Test:** `TestADiskThatIsDamagedWhileItIsFullIsNotVouchedFor` in `internal/store/member`.

**Cost:** one more check after such a wait.

**What failed:** nothing.
