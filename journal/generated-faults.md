# Generated faults

**Problem.** [The audit](audit.md) had 47 named faults, and passed them. Each outsider who then wrote a few faults of their own broke the cluster within an hour: a partition of two from three,
heartbeats lost while the store still answered, a room id used twice, one disk from before a rebuild. None was exotic. Each was two or three ordinary things at once, and a list holds only the combinations that its author thought of.

The generator was written from the brief, the design's invariants, the user docs and the outsiders' scripts, by a model that wrote none of the fixes and did not read the product's source.

## Design

| Choice | Why, and what else was considered |
| --- | --- |
| A round is a script, drawn from a seed and then played. | It can be printed, edited and played again, and the generator is tested without a cluster. Drawing while playing, as before, tied a seed to its timing. |
| Each round has its own cluster, in its own process. | The old audit kept one cluster for 8 minutes, so a fault could not be played without those before it. Starting costs 7 s of a round's minute, and rounds run side by side. |
| The judge works out what was one fault, from what was done. | Letters such as "the leader" and "the busiest owner" often turn out to be one node. A label from the generator would be wrong then, and a script by hand would have none. |
| Each round draws its own shares of cuts, flaps and divided clients. | With one mix for all, a round has a little of everything and enough of nothing. This is known as swarm testing. Its gain was not measured by itself. |
| Cuts are routing rules, and loss between nodes goes through the audit's own link. | `nft` would be one more thing to install. |
| A change may be pending for as long as a fault lasts, and for 10 s after every node is ready. | The old limit of 30 s during a fault asked for the very timer that gave wrong answers. |

The old faults that raced a kill against one client's new standby connection are gone, and nothing aims so finely now. `join` and `ready` still put a fault just after a join, or just after another fault.

## Does it find what the outsiders found?

Yes. On bcdecc3, from seed 1 upwards, it finds the takeover war in round 8, the earlier store's disk in round 25, the reused id in round 68 and the removal in a partition in round 117.
Of the first hundred rounds, 12 had a war, and one each had the disk and the id. The room in round 117 had been made again too, but had never moved before, which the other fault needs.

The first generator drew each part evenly. It found the war and the earlier store's disk within ten rounds, and no media after a removal in 43. With shares for each round, it found none in 76 more, but once found media after a deletion.
Scripts by hand showed that the judge could see it. The odds were the trouble: the wrong acknowledgement came 22 to 28 s into a cut, and only in a room whose people had stayed behind. The reused id also needed a move before the deletion, in the same 40 s.
Multiplied out, that was about one round in 3,000. So two things are now drawn on purpose: a round may begin by moving rooms and making them again, and may end with relays stranded for all the time that is left.
A hundred rounds then found the id, and still no removal in a partition. Drawing the sides at random seldom left relays with a minority of the store, so that is now drawn too.
All three were added knowing those two bugs, so finding them proves less than the faults below, which nobody knew.

## What it found in the repaired cluster

About 500 rounds were played on main while it was being repaired. None showed a packet, a budget, an age or a stored change that was wrong, once the known faults had been cured. They showed these:

| Fault | Script | Cause |
| --- | --- | --- |
| Resumes of 3.1 to 4.1 s, for 36 feeds of 40 | `cut R * tcp; cut R c` | The owner's word that it had lost its clients went over TCP. |
| Resumes of 4.4 to 4.8 s | `side R ffff; lose R 60` | That word, now a datagram, was too easily lost. |
| No standby connection for 25 s after a long cut had healed, in about one round in fifteen | `drop A *; w 39; heal` | Dials to a peer had no time limit, and lay in back-off. |
| A node that heard no peer took every room. With flaps, one room moved 13 times in 32 s. | `side R bbbb,nnnn; drop * R udp` | One stranded client's complaint counted as proof that the owner was dead. |
| Lessons on sound relays moved to the relay at fault, and were silent for up to 6 s | `cut R c`; `cut R *; w 2; heal`; `cut R * store; w 6; heal` | A relay that has just lost its rooms is the emptiest, so it evened out. A wait for each cause of loss left the next cause open, three times. Now the difference must have lasted 5 s, whatever its cause. |
| One member did not hear another for 25 s, with no fault | Any | Probably a socket that the owner had given up unheard. The SDK dialled again after 5 s of silence, but the protocol's page did not say to. |
| A picture frozen for 3.4 s, once | `drop S c; w 0.35; heal; w 0.2`, six times | No cut was long enough to move the room. [They now add up](failure-detection.md#short-cuts-add-up). |
| A resume of 3.7 s at 15% loss, 6 s after one move, once | `kill R; w 6; ready; aim; drop c R` | The offer for the next standby had stalled in TCP, and the client's `reopen` then ended the connection that it brought. [The second is cured, and the first is about half as common](standby-connections.md#an-offer-that-stalls). |
| A picture frozen for 3.07 s at 15% loss, 1.7 s after it had resumed, once | `drop R * peer` | It counts, since it began within 3 s of the fault. [Its likely cause](#long-freezes-of-pions-pictures) is cured in part. |
| Five packets first sent at the age of 3.6 s, as a relay woke, once | `stop L; w 3.5; cont L` | We first blamed a pause between the reading of the clock and the system call, whose odds are about one in 100,000. In fact a packet that the uplink had repaired had no age check of its own, and its stream forgot it only after the turns of earlier viewers. No removal was at stake, since it left only while its publisher had lately sent. |

Most are one node's fault in two respects at once, or the moment after a fault has ended. The list had few of either.

### Long freezes of pion's pictures

That round's record was gone, so we looked for its kind, with every lesson at 15% loss. In most long freezes the relay had gone on forwarding, and had asked for no keyframe.
pion keeps NACKing packets that came as resends, so its NACKs are distrusted. When the report on a lost packet was lost too, the viewer had only its request for a keyframe. That is ignored for a second after a keyframe, and is the first to be refused when the allowance is low, as it is after a move.

Such a NACK and a request together now break the picture, as a report would. In six rounds of seven moves each, freezes of 1.5 s or more fell from 22 to 10, and those of a second or more only from 133 to 126.
The two longest after the change took 2.3 and 2.4 s, where none had reached 2 s before. In both the relay knew of the break, and its next keyframe came about 2 s after the last, which is the pace that the allowance gives a viewer who keeps needing them. That limit was left alone.

## What the second check found

The check of 48f9ea8 found two faults. Both causes are read from the logs and the code.

| Fault | Evidence | Cause |
| --- | --- | --- |
| A sound relay's room moved to the relay at fault, and on to a third 6 ms later, in 1 round of 344 | Seed 501102: `drop L * tcp` for 1 to 3 s at a time, with lulls of 0.1 to 0.3 s. The relay at fault logged `uneven`, and the third `storeless`. | Evening out waits 30 s after a stall, a silence of all peers or a complaint, but not after a loss of the store. |
| A running class of eight got a final `full`, 5 s after the first node of three had been upgraded from 38a3309 | The relays were 94 to 99% busy before the upgrade began. Only the new program has that refusal's wording. It came about a second after the new node had taken rooms from starved ones. | A lesson counts as begun by its clients, its former owners or its `attended` time. A move can empty both lists. 38a3309 writes a record back without the fields that it does not know, so its write as a former owner erases `attended`. bcdecc3 keeps such fields. |

Evening out now also waits 30 s after 3 s without the store, and an owner counts a lesson as begun if it has itself seen clients in it. Each rule has a test that fails without it.
That seed then passed, and so did three upgrades. Each fault had shown only once, so those runs are weak evidence. The second rule is memory and not a stored fact, so it does not cover an owner that restarts in that second.

## Where the audit was wrong

Each of these first showed as a failed round.

| It showed as | The cause | The change |
| --- | --- | --- |
| Pictures frozen for 3 to 12 s with no fault, in 9 of 67 rounds | pion dates a packet when a goroutine reads it. On busy cores the relay took that jitter for a full link, and paused videos. | The tap writes the feedback, from the kernel's time and the link's delay. Freezes of over 3 s on a sound relay then came in 2 of 228 rounds. |
| Joins at 15% loss that took 13 to 25 s | A burst lasted three packets, however far apart. With only TCP on the link, each repeat was lost two times in three. | A burst ends after 200 ms of silence. The rate is the same. |
| A lesson left a sound relay | It was evened out. Every relay of a round is new, so any may take rooms. | Such a move is allowed if the loads were uneven and nobody heard it. The loads first came from the relays' metrics, which were up to 500 ms old. They are now counted from the record. |
| A lesson was evened out to a relay that a cut had hit | That relay was only the far end of the cut, and served its rooms well. | Only the node that is party to every blow may not take rooms. |
| The same, 3 s after that relay's member was killed | Its node had started the member again within half a second, but the fault counted until the script's `cont`. | `killchild` cures itself. |
| A packet forwarded 9 ms after its sender's removal | It had left 130 ms earlier. The audit dated it when its own system call returned. | That check uses the time before the call. |
| A second's silence on a sound relay | One of the audit's cores had stopped, and the watch for stalls ran on another. | Every link reports its own lateness, and full cores are noted. |
| Clients not whole 25 s after a long cut | Some never give up a silent owner, so their sockets sat in TCP's back-off. | They are patient only while a fault lasts. |
| No sound 3 s after the cluster was whole | "Whole" meant connected, and an offer was still stalled in TCP. The cold path has no time limit. | Whole now means that everyone hears everyone, within the same 25 s. Direct clients have no second socket, so they need only be connected. |
| The younger of two devices got `replaced` | They began 0.85 s apart, and the older one's dial took 1.3 s. `age` cannot tell those apart. | A second device comes 5 s after the first, or later. |
| A running lesson got a final `bad_message`, once | The audit's client closed a standby connection on an `unavailable` that came before any `welcome`. An offer then named that connection, and it made a new one under the old id. | It keeps the connection, as the protocol says, and asks for a new id if an offer names a closed one. |
| Changes accepted after 4 s in a paused node | The script had then starved that node, which let it run. | Whatever ends a pause ends its timing. |
| Two direct clients were never heard again after a cut of 39 s | They kept sessions whose ICE had failed. | They close those, and dial again. |
| A relay welcomed a removed member | It had been left running through a rebuild, and was still cut off. | As for its media, it has until 10 s after the cut. |

A model that had written none of the audit then read each of those changes against what it replaced. Three had lost a check, and those are back.

| Lost | Now |
| --- | --- |
| A picture that froze on a sound relay, and was still frozen at the end, passed if that was under 10 s. | It fails after 3 s. |
| A direct client never had to hear anyone again after overlapping faults. | It is excused only while its socket is silent. |
| One sample of uneven load, of 50 ms, excused any move off a sound relay. | The difference must have lasted 4 s. |

The shorter bursts, the 5 s between two devices and the end of patience make the rounds gentler, and judge them no more kindly. The relay that is left out of a rebuild cannot know better.

## Cost

A round takes about a minute, and two cores on average: under one for the audit, and the rest for the nodes. Everyone's handshakes after `remake` fill three cores for a moment, which made about one round in ten inconclusive on virtual machines. With four cores it was about one in fifty.
The three rounds of `make test` have three lessons each, and take 80 s. On two cores they passed 60 times of 60.
