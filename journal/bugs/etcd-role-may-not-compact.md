# An etcd that lets only root compact was never compacted

**State:** the nodes cannot cure it, since it is etcd's rule. The manual now says what to set up, and the log names it.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** on etcd 3.7 with a role for `brightrelay/`, each sweep logged `the store was not swept ... permission denied`, and history grew (2 of 2).

**Cause:** that etcd asks for the role `root` to compact. The manual named no such need.

**Fix:** the manual says to grant the role `root`, with which etcd 3.7.4 was compacted (1 of 1). The rest of a sweep runs in spite of the refusal.

**Test:** `TestASweepThatMayNotCompactDoesTheRestAndNamesTheCure` in `internal/store`.

**Cost:** the nodes hold that role.

**What failed:** etcd's own periodic compaction, at 5 minutes, showed no effect in 400 s. It probably needs two periods, and was not watched for so long.
