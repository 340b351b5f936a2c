# A crowd that falls silent

## The problem

Nine real machines carried a sixth of `peak` at rest, with 62,000 packets a second from each relay, where their tunnels carry about 88,000. Then the host took half of one load generator's time, and its 1,000 people went quiet for a moment.
Within a second it was being sent 90,000 packets a second in place of 31,000. Its own tunnel filled, then the relays' did, and 100 rooms a second moved for complaints. That lasted to the end of the run.

Counted by kind on one machine, with 200 of 600 people behind a link that is down for 2 s, the extra packets were probes. The owner and both standbys each send a silent client 25 a second, for 1.5 s.
Every probe that waits in a queue draws a reply later, so the link also meets a burst upward as it comes back. It is the brief's storm, made of our own checks.

## Options

| Option | |
| --- | --- |
| A budget of probes for each relay | On 40 relays the crowd is 27 people at each, which no sensible budget would notice. The victim is the crowd's link. Not built. |
| A standby slows down until it has a reply | It needs no grouping. But the proof assumes that both probe in step, and a lossy client's return would pass for its owner's fault. Not built. |
| **Three rooms of an address at a time** | Nothing changes for a client who is alone, and the statistics of a proof stay as they are. |

The others get two probes a second from each relay. Those that wait follow at once if one of the three is taken over, or if the relay hears fewer than a quarter of all its people.
A room gives its place up after 1.5 s, so shut laptops behind a carrier's address hold nobody up. The owner counts a silence from the end of its wait, or it would slow down just as the standbys begin.

## Results

| Probes a second, once each | Before | After |
| --- | --- | --- |
| At rest | 1,570 | 1,580 |
| An outage of 300 ms, worst second | 5,100 | 3,700 |
| An outage of 2 s, worst second | 14,200 | 4,800 |
| Replies in the worst second after it | 10,000 | 3,500 |
| An uplink that carries half of its load, worst second | 14,000 | 8,800 |

On real machines, a generator that was stopped for 1 s then received 42,000 packets a second over 3 s, and no room moved after it. Those were other machines than in the first run, and the first stall was not made on purpose.

**The cost.** If a relay is cut from a crowd at one address and from nobody else, all but three of its rooms move about 0.5 s later.

**Wrong guess.** I counted a client as quiet from its first probe, at 120 ms. Clients without media all pass that together, so the relay took itself for cut off and nobody waited.

**A tester's find.** At first only the owner probed those who waited, as in the table. A standby then learnt of a silence late, took a long outage for a short one, and did not wait for the client's new dial.
Outages of 4, 5 and 7 s moved 6, 13 and 11 rooms of 45, where 0.6 moves none. The owner now reports each of those probes, and none moves. That adds four probes a second for each who waits (computed).

## A crowd that keeps stalling

On 40 machines, a generator whose host took a third of its time was still sent 100,000 packets a second in place of 30,000, for minutes. My guess at the cause: a takeover freed its whole address from the wait for 3 s, as long as anyone there was silent, and each relay moved one of its rooms about that often.
A proof now frees only the rooms that share that silence. `stalling-crowd` with 150 pairs, once each, on a busy machine:

| Probes a second to 100 people; 265 at rest | Before | After |
| --- | --- | --- |
| Stalls of up to 0.5 s | 2,230 | 2,040 |
| Stalls of up to 1.5 s | 2,270 | 1,970 |

That is small, since few rooms move there. Most of the rest are the three rooms that go first, which are a quarter of that crowd's at each relay, and the probes of gaps under 250 ms.
A second rule could rest all but one room of an address whose last silence ended by itself. I did not build it: the probes are 4% of a real camera's bytes, so only thinned media would gain, and a flap would be found later.

**Left.** Behind a full uplink, people come and go from the silence, and the runs of probes for lossy clients are not held back.
