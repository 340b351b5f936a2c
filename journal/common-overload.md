# An overload that several relays share

## The problem

Every rule that moves a room assumes that the trouble is one relay's. [The whole peak](whole-peak.md) twice showed what happens when it is everyone's.

- **Full networks.** A death took some relays past what their networks carried. Their late replies proved complaints, and 660 rooms a second moved to relays that were nearly as full. Round trips passed 2.5 s for good.
- **Starved cores.** After a zone's loss, nearly every relay was starved for a second now and then. Each time it lost hundreds of rooms, to relays whose turn came next.

## The rule

One relay's shortage is a fault, and its rooms move at once, as before. **Once three relays with people have been starved or congested within a minute, it is load, and is met in place.**

- A relay is congested when the reports of three in five of its clients, and of 16 at least, show a queue of 100 ms. That holds for 5 s, but ends as soon as most clients fall silent, so that a real cut is found in time.
- A room leaves a short relay only for one that has not been short for 3 s, and stays under 85% of the load at which it last was. That one grows by a fiftieth a second.
- Short relays stay standbys. Otherwise the few others would stand by for every room, at the cost of a handshake for each person.
- A congested relay rations every packet that is only a precaution. It monitors one room in 32 at a time, and insures nothing. Signs of life and announcements go every 220 ms. Handshake flights, replies to checks and signalling frames go every 450 ms.

Deaths, cuts and an operator's drains move rooms as before.

**Wrong guesses.** I meant to measure the queue on heartbeats. But with clients' round trips at 2.5 to 4 s, only 3 heartbeats in 1,000 were over 1 s late, so they had not met that queue.
I also took the moves for the cause. In the simulator, equal networks collapse with no move at all: probes alone keep them full.

**Not built:** pausing videos on a congested relay. Each link's estimator already lowers real media for a queue, and a school's own full link would cost everyone else on its relay their pictures.
It was [built later](bugs/full-network-moves-rooms.md), for a queue that heartbeats confirm.

## Herding, on forty machines

[In a later run](where-the-time-goes.md), hosts starved two thirds of the relays for a moment each, and each was then shunned for a minute. The rush went to the rest, and five of the best machines got 2,700 to 3,500 people, for a mean of 2,000.
Their tunnels then held every packet for 3 to 4 s, for up to three minutes, which was most of the run's late frames. The slow machines were fine. No room left: nobody was calm enough to even out, and each short spell had set a relay's safe load under its present one.

So a relay that shares the overload is no longer a last choice. It counts as having half its cores while it is short, and 85% for a minute after. And a congested relay's rooms go, at the usual slow pace, to any relay that carries under three quarters as much.
I had expected the starved machines to be the trouble, and looked at them first.

[The intake](intake.md) has since replaced those shares of cores, and the load that a short relay stays under.

## In the simulator

Twelve relays and 360 pairs, three seeds each. "Without" sets the three relays to 3,000.

| Case | | Without | With |
| --- | --- | --- | --- |
| A death among networks that just carried their load | Mean queue after 30 s | 2.7 s | 12 to 28 ms |
| Each relay mostly stands still for one second in five | Moves in the first 20 s | 1,314 to 1,632 | 67 to 89 |
| | In the next 10 s | 656 to 836 | 0 |

## On real processes

`tools/rig/full-network` with 160 pairs on eight relays, once each. At 115%, the seven survivors can send just what the eight sent. The figures are for the 45 s after the death.

| Build | Limit | Moves | Media that still arrives | Mean round trip |
| --- | --- | --- | --- | --- |
| Before | 115% | 1,208 | A third | No recovery. Relays try to send six times as many packets. |
| Moves, probes, insurance and the relay's own repeats rationed | 115% | 61 | All | 1.3 to 2.5 s throughout |
| **Also its answers to clients' repeats** | 115% | 16 | All | 0.7 s, and under 80 ms after 15 s |
| The same | 105% | 98 | All | 0.5 to 2.8 s throughout |

The second row is what the simulator missed. Behind a queue, a client repeats its checks every 50 ms and its frames every 40, and each drew an answer.
The last row is a network that carries a tenth less than the load. It had nearly drained when 58 rooms moved at once, for a cause that I did not trace.

**The cost.** With rationing forced on, on three relays with idle networks, the slowest join took 0.98 s in place of 0.73 on clean links, and 4.1 s in place of 2.3 at 8 to 15% loss.
Late frames there rose from 5.8 to 7.6%. Resumes after a kill took 0.9 s at most. That was one run of 25 pairs.

## What a person costs in packets

A person in a thinned pair is sent 10 of media a second, 6.4 of RTCP, 2.7 probes, and 1.2 replies to the checks of all three connections. Most of that RTCP is signs of life, which fill each gap of 90 ms. Probes likewise follow gaps in the reports.
Real media has no such gaps, and the protocol promises clients a packet every 100 ms. So both are cut only under rationing, where they fall from 9.1 to between 1.5 and 2.6.
