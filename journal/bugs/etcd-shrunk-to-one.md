# Running nodes refused an etcd that was shrunk from two members to one

**State:** fixed. It came with the check for [a member that runs alone](one-endpoint-from-a-snapshot.md).

**Found by:** a model-run outside test, from the code.

**How it showed:** one of two members of etcd 3.4.16 was removed. All nodes answered 503 and named `--force-new-cluster`: at once if it was the leader, and otherwise after the survivor's next restart (1 of 1 each).

**Cause:** a new list of members had to hold most of the known one, and one of two is not most.

**Fix:** a node also adopts a list from the very process that had listed the known members: the same connection, member and term. To be forced, a member must restart. The member must still answer for the known store through the log.

**Test:** `TestANodeTellsAnEtcdThatShrinksToOneMemberFromAForcedOne` and `TestOnlyTheSameSpeakerBearsOutAShorterList` in `internal/store`. With the real etcd, both removals were followed, and a forced member of two was refused.

**Cost:** none. A node that did not see the change, as when it was paused or the election came within half a second, refuses the etcd as before, and says why.

**What failed:** on paper, taking half of the list for enough. Either of two members could then be forced from an old disk, and be believed.
