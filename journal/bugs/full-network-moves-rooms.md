# When many relays' networks are full at once, rooms move without end

**State.** Partly fixed. A crowd is refused in time behind long and short queues, but can still harm running lessons or the store for some seconds.

**Found by.** [The whole peak](../whole-peak.md) on 40 virtual machines, and again by a model-run outside test of a952c4fe on five relays with shaped links.

**How it showed.** At the peak, round trips passed 2.5 s after one death, and some 600 rooms a second moved until the load ended. [Meeting a shared overload in place](../common-overload.md) cured that for networks that can carry the load.
Those that cannot still admitted every lesson, and lost 8 to 22 rooms as `dead`. Six seconds at half of the load left two relays of five with 98 of 100 people, and silences of 19 s. Where the store shared queues of 1 s, it took no change for 20 s, and hardly any 30 s after the crowd had left.

**Cause.** Lost heartbeats counted as death, and lossy ones as a reason to drain. Each move added handshakes to a full network. A congested relay was only the last choice for a new lesson, and gave up no media for the store's packets.

**Fix.** A relay times its heartbeats. A queue that stands towards nearly all peers, and that its clients report too, is its own.

- It takes no new lesson, and afterwards only 85% of that load. The limit rises slowly at first. [The intake](../intake.md) has since replaced that.
- It sheds video in proportion to the queue, so the store's packets get through.
- A congested peer, or one whose last pong was late, gets 1.5 s of silence. A late pong's testimony counts only after as long. A congested relay's pings say that it works, and go out in a rotating order.
- A short queue shows only as loss. A relay with 12 people or more bears silence longer the more heartbeats it loses itself, and is congested once it and most of its peers have lost half.
- Every move for a congested owner's load follows the rule for relief, whether it shows as a complaint, deafness, a lost store or loss.
- A loss of 6% is enough if it came with more rooms and meets nearly all peers (`overflow.go` in `plan`). Refusals are final only once rationing has ended it, or a queue shows. Otherwise it is excused after 6 s.
- Behind full networks a newcomer gets `unavailable` after 250 ms, while the store's decision goes on and serves the next dial. A client that waits dials twice a second, and one that is put off every 3 s. The answers to 100 waiting people fell from over 300 packets a second a relay to under 180. [The line](../waiting-is-free.md) has since replaced this, with its test.
- No standby is changed for balance, or for a lost store that congestion explains, while any neighbour's network is full. A relay with space had kept sending handshakes to those without.

**Test.** `full_network_test.go` in `internal/control/cluster/sim` has a dip, a death during congestion, and a crowd with the loss of the leader's zone. Also `network_test.go` in `plan`, and `TestAStandingQueueCostsVideoByItsLengthAndAllComesBack`. The test of a newcomer's early answer went with that code, in 7e5db73d.

**Cost.** A real death during congestion is found after 1.5 s, in place of 0.3, [if heartbeats meet the queue](../hitches.md). After a dip, videos take up to 10 s to return, and the relay grows past its earlier load only some 17 s later. The cut overshoots, so older lessons lose video too.
A cluster whose links all lose 30% at random takes no more lessons once its relays have 12 people each. Milder loss that begins on all links while lessons come delays those by 6 s, and a burst of it that soon ends passes for a dip.
A latecomer who dials a relay without their room may need a second round of dials.

**What failed.** At first the learnt limit ended all at once. In the simulator the waiting crowd then tripled three relays' load within a second, past what their sound alone could carry.
Telling newcomers to try again for 15 s cost the running lessons their video: on real processes those dials drew as many packets as the media. They then stalled the store, which a final refusal needs. So they get `full` once any relay's heartbeats have waited for 1 s.
Shedding at a fixed pace after a fixed second was too slow for a zone's loss, in one seed of three.
Refusing on the clients' word alone fails `bench storm`, since one hitch of the load generator looks like congestion.
The lower bar for loss first went by the sum over all peers. One lossy zone then passed for full networks everywhere, and kept its lessons.
While such refusals were never final, 86 of 120 newcomers tried for 20 s and were never told `full`.
While rationing ended 5 s after the loss, the probes that came back overflowed the queue again, and 4 of 100 people were silent for 4 s. It now lasts a minute.

**What is left.** Before it has been full, a relay keeps no slack for a network that nobody has stated. If a zone's loss then fills queues of 1 s, the store stalls for some 3 s until video is shed, and a takeover that is not yet written waits as long.
Putting newcomers off made that rarer, but in one run the store still took no change for 9 s: behind such a queue, even a dial that is answered at once lasts long enough for its client to make more.
With queues of 20 ms, one run of three still had one person of 100 silent for 3.3 s. The simulator shows neither of these, since it has no TCP and no bursts. A crowd of three times the lessons within 2 s silenced none there, and one of twice as many cost the store 1.2 s at most.
Real nodes show them in about one run of three, which takes 80 s and four idle cores, so they have no test.
With those queues, the first 300 ms of a sudden dip passed for one relay's death in one seed of four. A policer with no queue at all, whose loss outlasts the rationing, is excused until that has doubled.
Since the intake, the simulated crowd with a zone's loss behind queues of 1 s misses the 3 s in one seed of twelve: `-sim.seed 5`.
None of this has run on 40 machines. On [twenty-one nodes of one machine](../twenty-one-nodes.md), a zone's loss [stalled the store for far longer](full-links-stall-the-log.md).
