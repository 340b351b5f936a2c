# After a peer's silent restart, a short cut kept the store's leader out for 20 s

**State:** fixed. 4f52032 and 1fc6ab4 have it. No data was at risk.

**Found by:** a model-run outside test of the core.

**How it showed:** under 100 changes a second, a follower lost power and was back after 1 s. The leader was then cut off or paused for 2.4 s, and had no leader for 20 to 24 s more (9 of 9 in which that follower was elected).
A crash of the third node meanwhile stopped the store, and that node's lessons, for 16 to 18 s (3 of 3).

**Cause:** the old leader's streams from the restarted member were half open until TCP's keepalive, so that member posted its messages, four at a time.
Raft holds a forwarded proposal until it has a leader. Four of those kept out the heartbeats that would have given it one.

**Fix:** a posted proposal is dropped if the member has no leader, or if raft does not take it within 200 ms (`internal/store/member/proposals.go`). Raft allows any message to be lost.

**Test:** `TestAPostedProposalIsAppliedUnderALeaderAndHoldsUpNothingWithoutOne` in `internal/store/member`. In the first case, run again with the crash, a change took 0.1 s.

**Cost:** none seen. The call of a dropped proposal is sent again, like any that went to a leader that was replaced.

**What failed:** nothing. The half-open streams still last up to 30 s, in which messages are posted.
