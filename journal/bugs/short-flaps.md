# An owner whose link to its clients flapped fast kept its frozen lessons

**State:** fixed, but for a tail of late resumes where every member loses 15%. `TestAFastFlapIsFoundOutInTimeThroughLongBursts` is expected to fail.

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** the link was down for 160 ms in every 260, or for 80 in every 120. Pictures stood still for all 10 s, and the room did not move. With the first fix, 2 runs of 5 were still late.

**Cause:** the owner reported only silences of 250 ms, and this fault makes none. The first fix moved a room if the owner had at most 45% of its probes answered, and the standby 92%, for a whole second. Three things made that late:

- The owner probed only after a gap of 120 ms between reports, which a short flap seldom makes.
- Probes left every 40 ms, and so met the same phases of a flap again and again.
- The two bars were fixed, and a moment above the owner's began the standby's second afresh. The ration of probes allows only one try.

**Fix:** the owner starts to probe at every turn once it lacks a few replies, or half of its packets of 320 ms are unconfirmed. It gives the first standby its counts, and both probe at random times within a turn. The standby compares the two relays' replies over every span of 1 to 4 s, and complains at a difference that chance gives once in six million (`internal/control/lesson/reach/comparison.go`). Lost media only starts the probes, so a full queue or a policer on the client's link does not pass for a fault.

**Test:** `TestEveryFastFlapIsFoundOutInTime`, `TestAClientsOwnFlapsMakeNoProofWhateverTheirPhase` and `TestAClientsOwnBadLinkMakesNoProofAndFewProbes` in `internal/control/lesson/reach`. On real nodes, 16 flaps of 16, in seven shapes, stood still for 0.7 to 1.8 s. The outside tests of [a student's own outage](own-outage-moves-room.md) and of [checks that feed the loss](checks-feed-the-loss.md) moved no room.

The figures below are from a model of the rule, with 15 flaps in 100 phases each, and 100 hours at each of six rates of a member's own loss, from 5 to 30%. The last row's model adds the proof by silences, and the range is over seven kinds of link. The worst are those that flap one way only.

| Rule | Late, of 1,500, at a member's loss of 0, 2 and 5% | Rooms moved for a member's own loss, in 600 hours |
| --- | --- | --- |
| The first fix | 477, 432, 550 | 1 |
| That, with a higher bar for ending a run | 293 at no loss | 8 |
| Counts compared, at random times | 262, 229, 200 | 0 |
| That, started by lost media too | 0 to 1, 0 to 41, 5 to 274 | 0 |

**Cost:** the two relays send about 3 more probes a second to a client whose own link loses 10% or more each way, and 0.5 at 5%. They are rationed as [the other brisk probes](checks-feed-the-loss.md) are. An owner and a standby find such a flap only if both have this rule, since 4f52032 sent no counts.

**What failed:** starting when a third of 240 ms of packets was unconfirmed. One lost report then set it off, and a member at 5% loss used up the ration. Taking lost media for proof was considered: a queue that is counted in bytes drops video and lets probes through, so a student's own thin link would move the room.

## Where every member is lossy

**Cause:** a member's usual loss of 10% or more spent the ration, so the probes were resting when the flap came. And one probe a turn needs over 3 s to tell 27% of replies from 72%, while a run lasts 2 s.

**Fix:** the owner follows the share of each client's media that is confirmed. If a lossy client's share slumps to under 0.7 of its usual one for 640 ms, both relays send three probes a turn, from a ration that usual loss does not touch (`reach/slump.go`).

These are the model's seconds from the flap's start to the proof, for one member, as the median and 90th percentile of 100. A dash is over 20 s. A room moves on its best member's proof.

| Down and up, ms | Own loss | Round trip 20 ms, before | After | 200 ms, before | After |
| --- | --- | --- | --- | --- | --- |
| 80, 80 | 10% | 2.1, - | 1.4, 1.7 | 2.4, - | 1.7, 2.0 |
| 80, 80 | 15% | -, - | 1.7, 2.1 | -, - | 1.9, 2.4 |
| 160, 100 | 15% | 2.2, - | 1.4, 1.9 | 2.9, - | 1.8, 2.1 |
| 350, 200 | 15% | 1.5, 2.5 | 1.4, 1.9 | 2.6, - | 1.9, 2.5 |

With the loss in bursts of up to 150 ms, the worst of 100 still took over 13 s, since such bursts can spend this ration too. In 300 hours of a member's own trouble, 2 had a false proof before and 1 after.

**Test:** `TestAFastFlapIsFoundOutInTimeOnALossyLink`. On real nodes, with a pair at 15% loss and a flap of 80 and 80 ms for 6 s, 2 of 5 flaps had not moved the room before. After, 9 of 10 moved it, with a standstill of 2.5 s at most, and one did not.

**Cost:** each relay sends a lossy client 75 checks a second during a slump, for 2.5 s at most, and for an eightieth of the time. An older standby proves nothing from such a run.

**What failed:** the first version started the comparison afresh for a dense run, and reported no silence during one. That made clean members' proofs 0.5 s later, and gave 12 false ones. Dense turns now add to the same comparison.

## Where every member is on TURN

**Cause:** TCP loses no probe, so a flap shows only as one stall after another. A standby gave the owner time at each stall's start, as for a member's own outage, and added nothing up.

**Fix:** a standby adds up a member's stalls with the owner for as long as its own connection has none. It complains once two members each have a second's worth, from two stalls or more (`reach/stalls.go`).

**Test:** `TestShortStallsOnTURNAddUpOnlyIfTwoMembersHaveThemWithTheOwnerAlone` in `internal/control/lesson`. With two Chromiums on real nodes and a flap of 160 and 100 ms, 2 of 4 flaps were late before, and one of those never moved the room. After, 8 of 8 moved it, with a standstill of 2.7 s at most. Neither 50 s at 12% loss nor 14 pairs of outages that the two shared moved it.

**Cost:** no further probe.
