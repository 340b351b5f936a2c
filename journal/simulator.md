# The simulator

## The problem

The repair targets are shares of frames down to 0.02%, on links whose losses come in bursts. One seed of a
30 s run cannot tell two designs apart, so tuning needs thousands of stream-minutes for each change. The
simulator had to run the real media core, repeat exactly, and answer in seconds.

## No event queue

The usual design is one heap of events. It would have put every packet of a 1,300-person run through one
thread. It was not built, because two facts make it unnecessary:

- The core sends only inside `Tick`, every 5 ms.
- A link can tell a packet's fate and arrival time as the packet enters.

So between two ticks, each person's arrivals and timers are played alone, at exact times. Lessons that share
no link never meet, and each runs from start to end on one processor, in its cache.

Each lesson has its own `media.Core` and its own tick phase. A real shard has one Core for many rooms, but the
Core holds only counters, spare pages and a random source, so rooms cannot affect each other through it. If it
ever coordinates rooms, lessons must be grouped by shard here.

## Lessons behind a shared link

These play a round in parallel, then their packets cross the shared link in order of time. A lock around the
link would have been simpler, but the order of arrival, and so the result, would depend on the scheduler.

Wall time on 16 cores of a Xeon, two alternate runs each:

| | `storm` | `storm-far` |
| --- | --- | --- |
| Rounds of one tick, a fixed set of lessons for each worker (0fd0e81) | 6.99, 6.24 s | 6.45, 6.35 s |
| Rounds as long as the links' delay allows, lessons taken as workers come free (6ef0aca) | 3.68, 3.70 s | 2.82, 2.97 s |

Both gave the same table, which is also evidence that the longer rounds lose nothing. The first version kept
a lesson on one worker for the sake of its cache. That guess was wrong: the run allocates 1.2 GB, so no cache
holds it, and in a profile fewer than 7 of the 16 cores were busy. The two changes were not measured apart.

## Relay faults are refused

A model of failover would need constants for detection, the store's write and signalling. Its resume times
would then be those constants, added up and printed as a measurement. `sim` exits with code 2 instead.

## Random scenarios

The written scenarios are all reasonable. Drawing 400 from unreasonable values (links that lose everything,
1 kbit/s video, keyframes of 100 frames) took under a minute and broke a promise in 11, each time after a
reconnect: the new connection was first-sent packets that the old one had already had, which the budget
counts as resends. A publisher above the rate limit broke the age promise too, found by accident when a test
used 12 Mbit/s to save time. The draw is now `FuzzPromisesHoldInAnyScenario`.

## Does it agree with real sockets?

One file of 75 pairs, 30 s, played by both at cdf8763 with the rebind model below. `bench` ran once; `sim` is
8 seeds pooled.

| | late frames, sim | bench | late audio, sim | bench | resent, sim | bench |
| --- | --- | --- | --- | --- | --- | --- |
| `wifi8` | 0.033% | 0.003% | 0.58% | 0.60% | 21.5% | 21.4% |
| `mobile15`, downlink only | 2.25% | 2.81% | 2.60% | 2.71% | 50.8% | 52.1% |
| `mobile15` | 5.62% | 5.68% | 11.1% | 11.3% | 55.8% | 55.0% |
| `wifi2`, half of them rebound | 3.99% | 3.48% | 2.86% | 2.56% | 5.9% | 6.2% |

Joins do not agree: on `mobile15` their p99 was 1.6 s in `sim` and 16 s in `bench`, where handshakes are lost too.

The first model of a rebind let the relay follow any packet from the new port, and cost no frame at all. The
real relay waits for an ICE check, which comes every 2.5 s, so the model now does.

**Joint gains.** These were measured only together, so no part's own share is known: the longer rounds and the new way to share out lessons.
