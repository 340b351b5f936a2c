# A disk that the node might not read was called damaged

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools, as a lead.

**How it showed:** after `serve` was run once as root on all nodes, they said `3 of 3 disks are empty or damaged ... restore from a backup`. A `chown` mended it.

**Cause:** any error in reading a disk counted as damage. By the code, a store of one then advised emptying the disk, a member with a quorum beside it deleted such files if it owned their directory, and a salvage took such a log for a damaged one.

**Fix:** a disk that fails its check, and has a file that the process may not open, is never replaced. Its member waits, names the file, and goes on after a `chown`. The others count it as damaged, and if that stops them they name the member and the cause. A salvage fails with the same error.

**Test:** `TestADiskThatMayNotBeReadIsNamedAndNeverReplaced` in `internal/store/member`. It was also run on real processes of another user, with stores of one and three.

**Cost:** a member with one such file waits for the operator, where it took a copy before.

**What failed:** ending the node with that error. It then gave no answer, so one such disk would have stopped a cold start of the other two.
