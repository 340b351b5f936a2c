# A node believed one etcd member that ran alone from an old copy

**State.** Fixed, for a restore from a snapshot and for `--force-new-cluster`.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** One of three members of an external etcd was restored from a snapshot, and so ran alone. About one restarted node in three used only that member.
It admitted a removed person, lost acknowledged rooms, and wrote a backup of 2 rooms in place of 301. A member that was started with `--force-new-cluster` was believed by running nodes too, once its revision was ahead.

**Cause.** The endpoints voted on the store's label alone, which a snapshot copies. The majority's revision was thrown away, so a node that had just started had no floor.
A forced member also keeps the cluster's ID and its own.

**Fix.** An external etcd's cluster ID is part of the vote, and of the check of every answer and watch. The majority's revision is the node's first floor.
The vote also covers the list of members. An answer counts only if the member has listed most of those, on the same connection and in the same term (`internal/store/membership.go`).

**Test.** `snapshot_test.go` in `internal/store`. With three real members, the earlier program listed a removed member, and this one did not, while it ran or after nine restarts.

**Cost.** Running nodes exit when their whole etcd gets another cluster ID. The manual already asked for that restart. Each connection and each election costs one more call.
If an etcd that has lost its quorum is forced on from one member, running nodes wait until most of their endpoints belong to it, as starting ones always did.
A forced member that keeps its peer address makes the other two exit (seen with etcd 3.4.16), and the nodes then answer `unavailable`.
An etcd that refuses to list its members gets no such check.

**What failed.** Raising the floor at the vote was not enough: a call that was waiting for the vote had already read a floor of zero. The test showed that.
Two ideas failed on paper. The majority still lists a forced member, so asking whether it is known there shows nothing. And the term alone misses a copy that is exactly one election old.
