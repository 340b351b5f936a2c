# An owner whose link to its clients flapped fast kept its frozen lessons

**State:** partly fixed. Most such flaps move the room in time, if it has a member whose own link is nearly clean and not on TURN.

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** the link was down for 160 ms in every 260, or for 80 in every 120. Pictures stood still for all 10 s, and the room did not move.

**Cause:** the owner reported only silences of 250 ms, and this fault makes none.

**Fix:** an owner that has had at most 45% of a second's probes answered probes at every turn, and tells the first standby, which probes in step. If that one has 92% answered for a whole second while the owner's report stands, it is a complaint (`internal/signal/faint.go`). Both count probes of one size, so a full queue or a policer on the client's link does not pass for a fault. A node of ce391a4 ignores the report.

**Test:** `TestAnOwnerWhoseLinkFlapsFastIsFoundOutInTime` and `TestAClientsOwnBadLinkMakesNoProofAndFewProbes` in `internal/signal`. `TestEveryFastFlapIsFoundOutInTime` plays the rest, and is expected to fail. On real nodes 3 runs of 5, with three flaps each, stood still for 1.8 to 2.4 s at most. The other two failed at their first flap, with 5.1 s and with all 10 s.

**Cost:** under 5 more probes a second for a client whose own link loses 30% each way, or flaps. They are rationed as [the other brisk probes](checks-feed-the-loss.md) are.

**What failed:** the rule depends on how the flap falls on the 40 ms of the probes and on the client's reports. In a model of this rule alone, with 200 phases each, 160 ms in 260 was late in 0 to 30% of them, 140 in 200 in up to half, and 80 in 120 in up to all. The likely causes, not yet traced, are that the owner's share hovers about 45%, that a report in each gap spares it any probe, and that the ration of 2 s allows one try and then rests for 10 s. Probes at random times are untried.

A higher bar for ending a run than for starting it (60% against 45%) was built, measured in that model, and taken out. Each form gains on one side what it loses on another. The figures are of 15 flaps with 100 phases each, and of 100 hours at each of six rates of a member's own loss, from 5 to 30%.

| Rule | Late, of 1,500, at a member's loss of 0, 2 and 5% | Rooms moved for a member's own loss, in 600 hours |
| --- | --- | --- |
| As it stands | 477, 432, 550 | 1 |
| The higher bar | 293 at no loss | 8 |
| That, and a run starts after 4 probes in place of 6 | 203 at no loss | 29 |
| The higher bar, and the standby needs 96% | 293, 358, 771 | 1 |

Comparing the owner's loss of media with the standby's replies was considered. A queue that is counted in bytes drops video and lets probes through, so a student's own thin link would move the room. The standby's 92% is out of reach of a member at 15% loss. A lower bar would be met by chance, so a room in which everyone is that lossy still waits for a silence of 250 ms.
