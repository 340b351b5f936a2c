# A read from an external etcd 3.4 showed a removed member

**State.** Fixed.

**Found by.** A model-run outside test that followed earlier leads.

**How it showed.** The leader's machine was paused with its node. After 12 of 28 pauses, a read that began after an acknowledged removal showed the member.

**Cause.** That etcd can answer a linearizable read from the past. The node noticed only if it had seen a later revision.

**Fix.** Each read of an external etcd carries a deletion in a branch that is never taken, and so goes through raft's log. Only the probes, which return
nothing, stay plain reads. The embedded etcd 3.7 did not show the fault.

**Test.** `TestAnExternalMemberThatReadsFromThePastShowsNoRemovedPerson`. With etcd 3.4.23, 0 of 160 reads were stale in 20 pauses.

**Cost.** A read of an external etcd costs a log entry and a sync. That was not measured.

**What failed.** Doing so only after the node's own pause was not built: etcd may be paused while the node is not.
