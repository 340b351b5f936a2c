# An owner whose link to its clients flapped fast kept its frozen lessons

**State:** fixed for rooms with a member whose own link is nearly clean, and not on TURN.

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** the link was down for 160 ms in every 260, or for 80 in every 120. Pictures stood still for all 10 s, and the room did not move.

**Cause:** the owner reported only silences of 250 ms, and this fault makes none.

**Fix:** an owner that has had at most 45% of a second's probes answered probes at every turn, and tells the first standby, which probes in step. If that one has 92% answered for a whole second while the owner's report stands, it is a complaint (`internal/signal/faint.go`). Both count probes of one size, so a full queue or a policer on the client's link does not pass for a fault. A node of ce391a4 ignores the report.

**Test:** `TestAnOwnerWhoseLinkFlapsFastIsFoundOutInTime` and `TestAClientsOwnBadLinkMakesNoProofAndFewProbes` in `internal/signal`. On real nodes the longest standstill was 1.8 s.

**Cost:** under 5 more probes a second for a client whose own link loses 30% each way, or flaps. They are rationed as [the other brisk probes](checks-feed-the-loss.md) are.

**What failed:** comparing the owner's loss of media with the standby's replies was considered. A queue that is counted in bytes drops video and lets probes through, so a student's own thin link would move the room. The standby's 92% is out of reach of a member at 15% loss. A lower bar would be met by chance, so a room in which everyone is that lossy still waits for a silence of 250 ms.
