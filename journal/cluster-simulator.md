# Simulating the cluster's decisions

`internal/control/cluster/sim` runs the real `plan.Planner`, `detect.Detector`, `lesson.Lesson` and `failover.Machine` of 3, 5, 40 and 400 relays in
virtual time. The same seed gives the same trace, and a test checks that.

```sh
go test ./internal/control/cluster/sim                                  # as in CI
go test ./internal/control/cluster/sim -sim.seed 1000 -sim.times 8      # more seeds
go test ./internal/control/cluster/sim -run 'Single/^5$/^120$' -sim.seed 120 -sim.trace trace.txt
```

A run has one goroutine, so the race detector could only slow it. Under `-race` the scenarios skip
themselves, apart from the test of determinism, and `make test` runs the package again without it.

## What it models

- **Clocks.** Each process has its own origin, a rate error of up to 0.2%, and a time of day up to 2 s off.
- **The network.** Hops of 1 to 3 ms, up to 1% loss, TCP's 200 ms timeout, cuts in one or both directions, and partitions.
- **The store.** Compare-and-swap, writes that land after their sender has died, watches that lag by up to 2 s,
  elections that begin after 0.8 to 1.6 s, or after 0.3 to 0.5 s if the leader's node is silent, disks that take up to 450 ms a write, no quorum, and an external store.
- **The clients' links and the packet path.** A WebSocket with TCP's back-off, 5 to 40 ms each way, probes and their replies. After the real offer and answer, a handshake takes 50 to
  250 ms, and one in twenty up to a second more. Lessons have 2 to 8 members, who rush, leave, vanish and lose their own links.
- **Faults.** Crash, pause, a stuck shard, starvation, drain, stop, and cuts from everyone, the cluster, one peer, the store or the clients.

It does not model media, clients' lossy links, CPU time, clock steps, nodes of the released version, or a registry that
grows. What joins the pure parts is still copied, so a fault in `internal/control/cluster/*.go` or `internal/control/signal` is not seen here. To keep that copy thin, the yield after a restart, the end of a drain, the release of
an orphan and the list of takeovers being written moved into `plan`.

Relays carry 300 or 600 streams and not 4,500, which keeps runs short and makes lessons lumpier than they really are. From
40 relays up, classes have at most four members. The run of 400 relays lasts 8 s at a tenth of capacity, and does not check evenness.

## What it checks

| Check | Rule |
| --- | --- |
| durable | No relay passes media between two clients by a record older than an acknowledged one. |
| epoch | No epoch is carried by two relays, and the store never gives one to two. |
| resume | 1 s from the fault if the lesson was connected to its standbys and the store keeps its leader, and otherwise 3 s. On the disks of 450 ms, one write is added to the 1 s, and nothing to the 3 s. [Some seeds missed that](claims.md#a-takeover-in-one-write). |
| needless, circling, restless | Only a faulty relay loses rooms, except to even the load. That moves a lesson at most twice after a return, and ends. |
| uneven | The busiest relay has at most 1.3 of the mean load, and of the mean of first standbys' streams. |
| overfilled, underfilled, slack | A rush of 130% fills no relay past its limit, and the cluster to 90% of it. A death then leaves none more than 2% over its capacity. |

## Faults that it found, or that reading for it did

Those that mention a claim, a seconder or abandoning were faults of [a design that has since been replaced](claims.md).

1. **Two standbys behind a partition took rooms from a sound owner.** They witnessed and seconded each other. With two
   zones, that is every room in a cut between them. In 5 relays, 50 to 100 rooms a run moved to the side without the store.
   Now a claim is seconded only if no other peer fell silent together with the owner. Otherwise the store decides.
   A majority of neighbours was considered as the test, but each of two equal zones hears 17 of 33. Hearing most of the store's members
   would be sound, but every relay would have to ping them, and an external store has none.
2. **The owner of such a room then acknowledged changes without them,** because it dropped the clients and replaced both standbys. With three
   relays and an external store, the standbys cannot tell that cut from a death. Now an owner that has lost both standbys and two clients
   leaves the record alone, so changes wait. Listing each dropped pair of standbys in the record would be a proof and not a matter of timing,
   but it costs a second write for each change of standby.
3. **A first standby that was passed over stayed a standby,** with its clients' connections. It later served its own epoch on them, by an old
   record, in all 12 runs. It is now dropped. The first fix dropped those ahead of the claimant in the list, which was wrong: a late
   change of places would have dropped the seconder, which then forgets its word. It goes by epochs.
4. **One storeless peer kept a cut-off relay from abandoning rooms,** though its successor soon stops waiting. It now takes half of its heirs.
5. **A change just before a fault sent the takeover to the store** (1.35 s with an election), since the seconder refused a claimant whose watch lagged. It now hands over its record.
6. **A drained room was served by nobody for 2.3 s,** when the store lost its leader between telling the old owner and the new. The old one now tells the new.
   Seconding drains too would also have done it, but a standby without the store could then take rooms from a sound owner.
7. **A former owner's lost touch counted against its successor,** and moved the room again. The report now names its sender.
8. **A change of places restarted the proof against an owner that its clients could not reach** (1.05 s). Both standbys now get the reports.
9. **A rush was refused with 10 to 18% of the space free.** Several nodes sent rooms to one relay, and their reservations kept each other out. The first to arrive now get the space.
10. **A death at full admission overran the slack** by up to 4%, in nearly half of the runs, because first standbys could differ by a quarter of a share. That tolerance now shrinks as the owner fills.
11. **With zones, one relay stood by for 20 owners and another for 11.** Zones are now interleaved on the ring.
12. **Evening out moved the same lessons each time** (one five times in a rolling restart of three), since it went by name. It now takes the longest settled first.
13. Smaller: a drain counted a tolerance as part of a room's size; a standby was replaced after 0.3 s of silence and not 1.5 s; two dead standbys with
    no spare kept changes pending for good; and a seconder did not store a claim on a room that listed no clients.
14. A last search of fresh seeds found two more. A relay abandoned rooms when the store came back to its peers a moment before it. And as a partition
    healed, the owner of fault 2 wrote again before the standbys could store their claims. It now waits until one of them has the store.

Two apparent faults were the model's: clients that dialled a node twice at once, and joins that did not share a write.

Choosing standbys took 24% of a run of 40 relays, because it built each peer's report for each pair of room and peer. It now looks at
each peer once a round, and takes about 6% of a run. The detector also sorted its peers at every tick.

## What is left

- A takeover without a live seconder waits for the store. So does one of two deaths within 0.3 s. That needs a second fault
  before the first has healed. With slow disks and an election, 6 of 150 such runs took more than 3 s, and the worst 4.15 s.
- If both standbys die for good, and two clients of a room go before they are replaced, its changes wait for `relays forget`. So do those of a room whose
  clients all vanish together with their owner.
- A seconder that restarts forgets its word. Harm needs the owner back with an old record, and the claimant without the store, at the same time.
- As a partition heals, a verdict from behind it can reach the store before a pong does. One or two rooms in a hundred then move once more, warm.
- One of about 1,900 runs (`Single/3/5034`) moved three rooms from a sound owner, while it was cut from their standby and 1% of packets were lost. The cause was not traced.
- A death at full admission can leave a relay 1.3% over its capacity, since lessons do not split.

## Each mechanism taken out

Each of 125 mutations removed one condition, or set one constant to an extreme. Five broke nothing that mattered, and are deleted: a room's partners as
witnesses, two reasons to change the standbys' places that their rank already gives, emptying a stored claim's clients, and halving a round's own streams in
evening out. The wait before a new relay evens out went too, since the wait after each move covers it. Every other one fails a test.
The periods of the loops, and the two bounds on memory (`rememberGoneFor`, and the pace of the placer's expiry), were not mutated.

| Taken out | What breaks |
| --- | --- |
| Witnesses, and their word that they hear the peer | A cut between two nodes condemns one. |
| The store as the witness of a lone node | Two relays never fail over. |
| The 300 ms before a verdict | A hiccup of 125 ms condemns a relay. |
| Distrust after one's own stall, or of a witness that was just silent | A pause or a healed cut condemns sound peers. |
| A shard's stall in the pong | A relay that answers, and forwards nothing, keeps its rooms. |
| Brisk pings in doubt, their end, the bounds on witnesses, on names in a ping and on watching | Pings are too few, or grow with the cluster or past a datagram. |
| Peers silent together | needless, in a partition |
| Seconded claims | resume, with an election or slow disks |
| The seconder's checks, its record, its withholding, and one of two standbys as a confirmer | A change is confirmed that the claimant lacks, or an epoch has two claimants. |
| A claim's clients and complaints; the room's creation time in a merge | People are dropped at a takeover, a liar is believed again, or a new room inherits a claim. |
| Judging a takeover again at the write; one write at a time | A room is taken from an owner that is back, or twice. |
| Deafness, the word to an unreached owner, and shunning | Each room waits for its own complaint, or goes back to the bad relay. |
| One complaint a minute; the sender of lost touch | A liar, or a former owner, keeps a room moving. |
| A storeless owner's takeover, and the steady store that it needs | Nobody can join, or rooms move after each outage of the store. |
| Leaving a room alone that may have moved | Its record changes behind a partition. |
| The lapse (10 s, 40 s), abandonment, and each of the three signs of desertion | durable, or pending |
| Not abandoning when the store is down for all | An outage of the store ends lessons. |
| The slack; its share in the first standbys' tolerance | slack |
| The owner's last word; the limit in evening out | overfilled |
| Awaited rooms giving way; forgetting a placement once it is stored | underfilled |
| Pending placements, awaited rooms, samples, cores, keeping a client | A burst lands on one relay or on a few, or clients dial twice. |
| Refusals that last, waiting for promised space, interrupted lessons | A member is alone in a room, or a lesson that fits or was running is refused. |
| The three thresholds of evening out, its hysteresis, its steps and its waits | Rooms move for nothing, overshoot, stop short, or go to a relay that was just unsound. |
| A drain's pace, capacity and waits | Keyframes come at once, a standby is overfilled, or the drain never ends. |
| Overload that lasts | It is passed in a circle. |
| The crowded shard's thresholds and period | It gives rooms away for nothing, or withdraws its offer too soon. |
| Standbys' tolerances, pace and settling | Handshakes for nothing, or while everyone resumes. |
| Moving up only when warm; stepping back when cold; rank by space and zone; dropping the draining and the storeless | A room has no first standby that can take it, or a drain never ends. |
| Sixteen neighbours, zones, and their interleaving | Heartbeats grow with the cluster, or standbys share a zone or are uneven. |
| One standby, and default cores, beside released nodes | An upgrade loses standbys, or divides by zero. |
| Releasing empty rooms: its wait, its pace and its last resort | Rooms are placed twice, or load a busy store, or are kept for good. |
| Remembering rooms that have gone; handing a record on; the ends of a stop | A late record revives a room, nobody serves one, or a stop hangs. |

## The real lesson and the real client

Until [the lesson was pure](pure-lesson.md), the simulator had a copy of the hub and a coarse one of the client, about 680 lines, which had fallen behind: they had no kept connections,
no waiting socket, no proof before a drain, and one of the five detectors. Now each relay runs `lesson.Lesson` and each client `failover.Machine`, with real SDP for one track.
What is left to model is a socket, a connection and the carrying out of actions. That is a fourth longer than the copies were, but has no rules in it.

No scenario, seed or limit was changed. One check was: a relay counts as carrying a room only while a client publishes to it, since kept connections stay up with a former owner.
The random draws differ, so each seed is a new run. Three scenarios failed, and each showed a fault of the planner.

- **A relay that came back from a cut released healthy rooms** (`TestABlipBetweenZonesMovesNoRoom`, 4 of 4 seeds, 1 to 6 rooms each). A client's dial to its standby waits there for the store. The owner
  replaces that standby. When the cut heals, the store answers before any pong does, and the room's three relays all still count as dead. Now their silence must outlast the store's answer by two pings.
  That adds up to 200 ms when all of a room's relays have really died. Trusting the verdicts unless the store had been missed was tried on paper first, but a cut shorter than a probe's timeout leaves no trace.
- **A room went to the next region while its own had space** (`TestARegionHoldsItsRoomsWhileItHasSpace`, 1 of 2 seeds). A placement counts twice from when its owner reports it until it expires. A join now waits for the
  reports while a nearer relay may have space, as it did already when there was no other.
- **When every zone became lossy, those that noticed first drained onto the others** (`TestALossyZonesLessonsMoveOnceIfTheOthersAreBetterOff`, 108 needless moves in 1 of 2 seeds). With the copies it failed 6 of 20 seeds,
  which were not among the two that CI runs. A relay now takes a lossy one's lessons only if its own loss to some zone is under half the threshold. Six seeds of six pass.

**It costs about nine times the CPU:** 806 s for the package on an AMD EPYC, from 89, in one run each. A third is the clients' ticks, and the rest is spread thinly. The copies let a calm lesson sleep.
That would save the third, but every fault would have to wake the right lessons, and it was not built.

Twelve safeguards were then taken out of the real code, one at a time, and the scenarios of pending changes, overlapping faults, a partition and single faults on three relays were run.

| Taken out | What fails |
| --- | --- |
| Storing a client before it is let in | durable |
| Listing the former owner | pending |
| A change's wait for the owner, or for former owners (two) | durable |
| Each client's own departure: one counts for all, or none is needed (two) | pending, durable |
| Stopping a former owner's media, or a standby's (two) | epoch |
| A former owner is no standby | Nothing |
| A kept connection is used only once its epoch is announced | Nothing |
| The lesson ignores an older record | Nothing: the planner passes none on. `TestARecordThatComesLateChangesNothing` fails. |
| A takeover ends the sessions of unlisted clients | Nothing. `TestATakeoverEndsTheSessionOfAClientThatIsNotListed` fails. |

Random faults hardly ever meet the moments that the last four need, such as a cut in the millisecond after a room names a relay. So `TestAStaleOwner` steers ten scenarios there, and takes a second.
The older record survived even then, because the check read the record that a lesson was given. It now reads the budget in force on the packet path too.
`testdata/safeguards.yaml` lists these twelve and three of [returning without the store](return-without-the-store.md), and `-take-out` shows that all fifteen fail. Three are enforced in two places, and are taken out of both.

The wait for packets that a relay holds cannot fail here, since no packet is held.
