# A starting node believed one etcd member that was restored from a snapshot

**State.** Fixed for a restore from a snapshot. **Open:** a copy that keeps its cluster ID, as with `--force-new-cluster`, and is not behind in revision. Comparing the endpoints' lists of members might tell it apart, and was not tried.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** One of three members of an external etcd was restored from a snapshot, and so ran alone. About one restarted node in three used only that member.
It admitted a removed person, lost acknowledged rooms, and wrote a backup of 2 rooms in place of 301.

**Cause.** The endpoints voted on the store's label alone, which a snapshot copies. The majority's revision was thrown away, so a node that had just started had no floor.

**Fix.** An external etcd's cluster ID is part of the vote, and of the check of every answer and watch. The majority's revision is the node's first floor.

**Test.** `snapshot_test.go` in `internal/store`. Its last test plays the open case, and is expected to fail.

**Cost.** Running nodes exit when their whole etcd gets another cluster ID. The manual already asked for that restart.

**What failed.** Raising the floor at the vote was not enough: a call that was waiting for the vote had already read a floor of zero. The test showed that.
