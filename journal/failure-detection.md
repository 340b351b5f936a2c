# Deciding that a relay has failed

**Problem.** A takeover must start about 0.4 s after a fault, and a wrong one must not cascade. Leases
in etcd expire after 1 to 2.8 s at best, and memberlist needed about 1 s at 40 nodes.

**Pings, not one-way heartbeats.** Each node pings its neighbours on a hash ring and the partners of its
rooms, over UDP with an HMAC. That doubles the packets, and buys three things. The pong repeats the
ping's time, so it proves itself fresh with no shared clock. Any node can judge any other on demand,
which an orphaned room needs. And the pong carries the load, so placement needs no writes to the store.

**A verdict needs witnesses.** From the first missed ping, a node asks its neighbours and partners
(at first [everyone whom it pinged](store-load.md#7-doubt-that-feeds-itself)).
One who has heard the peer vetoes the verdict. The questions overlap the wait, so they cost no time.
Three cases needed rules of their own, and each has a test in virtual time:

- A node that was paused has heard nobody. Its silences restart when its own tick is late.
- When a partition heals, everyone has just been silent to everyone. A witness counts only after it has
  been heard for 350 ms.
- With no witness, the node itself may be the one cut off. It waits until the store has answered it for 1 s.

**Measured** with real processes on one machine (`326f602`; 50 empty rooms a relay, all made through one node):

| relays | CPU of an idle relay | rooms: least, median, most | standbys that shared a paused relay's rooms | taken after |
| --- | --- | --- | --- | --- |
| 40 | 5.2% of a core | 16, 51, 59 | 16 | 0.36 to 0.45 s |
| 150 | 5.6% | 36, 44, 81 | 14 | 0.35 to 0.44 s |

400 processes need more than the 16 cores that I had, and the store stopped answering. That size has been
run only in the detector's simulation.

**The election was the median.** With the store's leader paused (eight times a run, three seeds):

| heartbeat / election timeout | resume p50 | worst |
| --- | --- | --- |
| 50 / 500 ms | 762, 774, 803 ms | 1,128 to 1,282 ms |
| 30 / 300 ms (kept) | 588, 611, 637 ms | 979 to 991 ms |

The shorter election ends about when the verdict falls. I did not count needless elections; a disk that
takes 300 ms to sync will cause them.

**Faults that I had not thought of.**

- *Starved.* At 2% of a CPU, a relay answered every ping, no shard was ever 350 ms overdue, and its calls
  were dead for the whole 5 s. Shards now sum the time lost to very late ticks, and 0.7 s of it moves the
  rooms. My first version never fired: it barred any standby that was being passed over for any reason.
  Next I barred only one that was itself starved in the last minute, so that overload is not passed in a circle
  ([too many still](#starved-in-turn)).
  My second version took all the rooms at once. On an overloaded machine it fired 3 to 4 s after a takeover,
  while the new standbys were still connecting, and turned slow calls into cold reconnects. A starved relay
  is now drained: 50 rooms a round, each when its clients are ready, and only until it has kept up for a
  second. Without that second, the relief of losing 50 rooms left the other 25 waiting until 2.6 s.
- *Unreachable, and so empty.* A relay that clients cannot reach loses its rooms, becomes the least loaded,
  and would get every new one. It is now passed over for a minute.
- *One complaint for each room* moved most of 232 rooms in half a second, but the last few took seconds, each waiting on its own members'
  TCP. If the owner itself reports three quarters of its people unheard, one complaint now moves them
  all: 231 rooms followed the first within 35 ms. That report alone moves nothing, since a campus outage
  looks the same from the owner.

**Wrong trails.** Three times a "resume" of 10 s, or of never, was the checker charging a fault with a
later, ordinary freeze. The late-frame share gave it away: it was too low for such gaps.

**`odd-faults` failed one run in three** (d7f1f19), and four of four at c26fa43, twice from a change of address. The rest had three causes, and perhaps a fourth:

- *A starved leader of the store* sent enough heartbeats to stay leader, and slowed the writes that moved its rooms. It also seemed dead and starved by turns, and a takeover
  was thrown away when its cause changed. Now it hands over the lead after three late wakes in a row, and a takeover survives that change (a49b3fe). Both were changed at once. With the leader starved on
  purpose, five seeds had median resumes of 0.9 to 1.9 s before and 0.7 to 1.2 s after, and worst ones of 2.4 and 1.7 s.
- *A viewer with a small budget* took 3.5 and 3.7 s: see [first-keyframe.md](first-keyframe.md).
- *A starved relay could connect nobody afterwards:* see [dtls.md](dtls.md#one-hung-handshake-stopped-them-all).
- *At the cut after the starvation, no room moved until it healed,* in one run of which no logs were kept. We suspected that the starved member was
  not back in the quorum. A hung handshake would look much the same from outside. It did not come again in 28 runs, and with all the fixes 14 of 14 passed.

Moves that had no fault behind them are in [needless-moves.md](needless-moves.md).

## Starved in turn

The rules of this section were later replaced by those of [shedding-in-place.md](shedding-in-place.md).

When the audit starved one node after another, the standby had always been starved within the minute, and took nothing. Pictures froze for up to 6 s, in 33 of
76 such faults. The bar mixed up two things: a relay that was starved by something else, and one that starves of the rooms that it takes. Only the second passes overload
on. It is now barred only if it starves within 3 s of relieving a starved owner (ed034a5), and 0 of 37 were late.

To see whether rooms now circle, three relays ran at nice 15, each beside a CPU hog, with 90 pairs for 42 s. One run each:

| | Rooms moved from a "dead" owner | From a starved one | Late frames |
| --- | --- | --- | --- |
| Before | 172 | 13 | 80.7% |
| After | 192 | 110, in 6 batches | 78.1% |

At nice 8 and 11 no room moved. I concluded that the extra moves were bounded and harmless. They were not harmless: that load was too heavy to show a difference.
With three relays on one core, and about a quarter more streams than it carries, a standby is often full but not yet starved. So it must now have time to spare.

| A standby takes a starved owner's rooms | Runs | Rooms moved | Resumes over 3 s | Late frames | Join, p99 |
| --- | --- | --- | --- | --- | --- |
| Unless it was starved in the last minute | 4 | 21 to 44 | 57 to 71 | 50 to 72% | 6.2 to 16 s |
| Unless it starved of the last ones | 8 | 53 to 86 | 49 to 170 | 48 to 70% | 3.8 to 14 s |
| And unless it was over 85% busy in the last second | 4 | 0, 0, 9, 0 | 0, 0, 22, 0 | 38 to 47% | 3.1 to 5.0 s |

The 37 clean starvations had been luck, too. In longer runs of the audit, every version was late after 1 to 7 of 30. I first blamed the new rule, whose reading lags,
and dropped its second of memory. Logging each refusal then showed three other guards against overload, each of which delayed the rescue from a single fault:

| Guard | What it did | Now |
| --- | --- | --- |
| The store's leader resigns once a minute at most | A starved leader that had resigned 30 s before kept the lead. Takeovers took 1.1 to 2.4 s to store. | It may again after 2 s of keeping pace. |
| A drain waits 3 s for a room's last client | One guest who was still joining froze the rest. | A starved owner's room waits for two people. |
| One starvation within 3 s of a relief bars a standby | It took one straggling room, and the next fault hit it a second later. | It takes two in a minute, and a room with one person is no relief. |

With the first two changed, 4 of 86 faults were late, all behind the bar. With all three, none of 89 was, and the worst resume was 1.7 s. Those were the seeds that I had
traced; [the audit](audit.md#results) then ran fresh ones. On the overloaded core, four more pairs of runs moved no room, against 0, 29, 41 and 51 under the first rule.
Telling load from deprivation by the CPU time received would be sharper than any count. It was not built.

## A node that loses only its heartbeats

I had left this as one wrong move: a node whose peer port is blocked, but which reaches the store, takes the store as its witness and thinks all its peers dead.
Then the loser of a takeover was made to stay a standby, and the two rules met. Each side took each room back for ever. On three real nodes a room changed epoch
100 to 260 times in 10 s, and lessons on sound relays were silent for up to 16 s.

| Option | |
| --- | --- |
| One bound on all moves, three in 30 s | Simulated. It delayed real failovers in 4 runs of 29, and with deaths exempt the war stayed whole. |
| The store is a witness only for a node with one peer | It ends the war. But with an external store, the last survivor of three would never take a room. |
| A peer that has taken a room since it fell silent is alive | Not built. A write can land after its writer's death, and that relay would then never be found dead. |
| With several peers, the store is a witness only beside a client that reaches this node and not that peer | One complaint in one room then let the deaf node take every room of both peers. A generated round with a flapping cut moved a room 13 times that way. |
| **The same, but most of the rooms in which that peer is ahead of this node must complain** | With few rooms, two stranded clients are most, and a sound lesson moved with theirs. |
| **The same, and only the rooms that complain move, as often as a complaint may move them** | Kept. Most rooms' word lets a second standby pass over a silent first one. |

With UDP cut between one node of three and the others, in each direction and both, 54 lessons moved once at most, and the longest gap was 0.2 s.

That rule does nothing when heartbeats fail between two groups, since each side then has witnesses. What bounds that case is that an owner adds only standbys that it hears, and that
a former owner is not kept as one. Five nodes split two from three, on UDP or on the whole peer port, reached epoch 4 at most in 30 lessons, with gaps of 0.3 s at most.

## The owner's word must arrive whenever its heartbeats do

An owner tells its standbys which clients it does not hear. That went over TCP, and only to a standby whose pongs it had. Generated faults found two ways in which an owner looked alive while its word was lost, so that its rooms moved only after 3 s without the store.

| Fault, with the owner's clients cut off too | Resume before | Change | After |
| --- | --- | --- | --- |
| It loses its TCP to the other nodes | 3.1 to 4.1 s | As many rooms as fit go in a datagram, and only the rest in a call. One is enough, if the owner has lost most of its people. | 0.69 s at the median, and 1.5 s at worst |
| It loses 60% of its packets to them | 3.3 to 4.9 s, with that datagram | Three copies, whatever the standby's verdict. Four missing reports in a row restart the proof, and their chance falls from 13% to 0.2%. | 1.2 s at worst, in four rounds |

The copies and the verdict were changed together, and not measured apart.

**Joint gains.** These were measured only together, so no part's own share is known: the three changes that took the late faults to none.

## Short cuts add up

A generated round cut an owner from its clients six times, for 0.25 to 0.47 s each. A complaint took 250 ms of silence and then seven replies to the standby, so no room moved, and a picture froze for 3.4 s.
A script of eight such cuts failed four rounds of four, with freezes of up to 7 s.

| Option | Why not |
| --- | --- |
| The owner calls itself deaf when most clients are silent for half of 2 s | A school whose network flaps looks the same. Only a standby's replies tell the two apart. |
| Add up the standby's replies over the spells as they were | A cut of 0.35 s leaves about three reports, and their replies come a round trip later, when the spell is over. |
| **After one silence, both go on probing for a second, and the next is reported at 180 ms** | |

The standby adds up the replies that it gets during the owner's silences, and starts again whenever it misses the client for 100 ms itself. A relay that is short of CPU adds nothing up, since its own stalls would look like cuts.
These are the real rules on a simulated clock. Times run from the first cut to the complaint, as the median and the 95th percentile of 300 trials, with 0.1 to 0.4 s between cuts.

| Cuts | Link | Before | Round trip 70 ms | 200 ms |
| --- | --- | --- | --- | --- |
| 0.25 to 0.47 s | clean | never | 1.1, 1.6 s | 1.5, 1.8 s |
| | 15% loss each way | 32 s or more | 1.5, 3.4 s | 1.5, 2.4 s |
| | the same in bursts of up to 150 ms | 14 s or more | 1.8, 4.8 s | 1.8, 3.7 s |
| 0.2 to 0.3 s | clean | never | 1.8, 2.7 s | 1.7, 2.1 s |
| One of 2 s | clean | 0.64 and 0.92 s | the same | the same |

That is one client. A room moves on its first member's complaint, and all of a deaf owner's rooms on any one. On real nodes the script then passed four rounds of four. Cuts of under 0.2 s seldom start the count, and are left to repair.

False complaints were counted over 100 hours for each case, on a client with those bursts, and on one with outages as well. There were none with the two relays up to 40 ms apart in round trip. With the standby 100 ms nearer, there were three in bursts, against none before.
Our first rule forgot the sum only if the standby was silent as a spell began, and complained falsely about once an hour in bursts. Taking one reply off for each of the standby's own misses, in place of starting again, was quicker on lossy links (2.2 s for 3.4 s), and false six times in 100 hours at 40 ms.

## A dial must not outlive a cut

After a cut of 39 s had healed, a standby's connections were not offered for over 25 s, in 2 of 33 generated rounds. Go's HTTP transport lets a dial go on when its call has timed out.
Two such dials, deep in TCP's back-off, held both connections that a peer is allowed. A dial now ends after 1.5 s. The round that failed again on replay then passed.

## The last relay as the second standby

With an external store, the owner and the first standby were killed together, and the third relay had not taken the room after a minute. It waited for a client to name the owner as unreached.
A client does that only after three tries during which another node answered a new dial, and its one socket with the second standby stayed open. The planner's test had fed in complaints that no real client made.
A dial to the second standby now counts as the complaint.
