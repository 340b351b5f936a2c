# A member that restarted between two that were cut apart waited for good

**State:** fixed. Beside an absent member, the three that cannot elect must be of this release.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** the link between the two followers was cut, and the store worked. The leader was restarted, and logged `waiting for the other members to elect a leader`. Changes and joins were refused until the link was back (3 of 3). Nothing was lost.

**Cause:** a starting member took a running quorum for one that will elect, with no limit.

**Fix:** after four election timeouts, if every member says that it has no leader, it compares disks as at a cold start, and copies the most complete in a new term.

The wait only spares an election. Safety does not rest on it:

- Each answer comes after this member's earlier process has ended, and from a member with no leader. So no leader is left that could count an acknowledgement of that process.
- A change that was committed with that process's help is on another disk too, and every disk is compared.
- A candidate saves its term before it asks for votes, so the new term is past any in which that process voted.
- If the others do elect meanwhile, they are a quorum without this member, which then merely lags.
- A quorum that runs has a log, so no store is founded.

The first point fails if a member is absent. It may be a leader that holds the forgotten acknowledgement, and completes its quorum after the survey.
So with five members, the starting one first has the three that run save a term past all of theirs (`fence.go`). Every leader so far had a vote from one of them, so none can now commit what is not on their disks.
It then surveys them again, and compares only their disks.

**Test:** `TestAMemberStartsBetweenTwoThatCannotReachEachOther` in `internal/store` cuts the link, and restarts the leader, or a follower with an emptied disk while the last change is on only one other. `TestDisksAreComparedWithNoFenceOnlyIfEveryMemberAnswers` in `internal/store/member` checks the rule. On real processes the node was ready 5 s after its restart.
With one of five absent, `TestAMemberStartsIfFourOfFiveAnswer` there checks the order of the steps, and `TestAMemberStartsBesideThreeOfFiveThatCannotReachEachOther` in `internal/store` runs real members.
No test plays the paused leader itself.

**Cost:** the store is down for those 5 s. Where an election takes over 3.2 s for another reason, the member's new term may cause one more. An absent member that is silent, and refuses no connection, adds 5 s to each of at least two surveys.

**What failed:** the test's first cut looked only at a connection's first request, and leaked after 5 s: raft posts messages on connections that its probes have opened.
