# Nothing showed a member that hung or was forgotten, so an upgrade stopped the store

**State.** Fixed.

**Found by.** Model-run outside tests of the operator's tools and of hung disks.

**How it showed.** `relays list` showed every relay as `up`, and the metrics said caught up. The runbook's first restart then stopped the store.

**Cause.** The list showed only the registry. The metric was of the member's start, and a process that hangs on its disk outlasts SIGKILL.

**Fix.** The list asks each member for a read through the quorum, and shows `out of the store` or `missing store member`. `store_caught_up` falls after 3 s
without such a read, or once the member hangs.

**Test.** `TestAMemberThatIsOutOfTheQuorumShowsAsOut`, `TestTheListOfRelaysShowsMembersThatAreOutOfTheStore`.

**Cost.** The list waits up to 0.5 s for a silent member.
