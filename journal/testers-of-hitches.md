# A model tested the rules for hitches

A model that wrote none of it tested [92f662e8](hitches.md) against 518e45d0. The two builds mostly ran side by side, so each met the same host.

It found that [a short pause among full networks now moves lessons](bugs/short-pause-among-full-networks.md). All tests of `internal/control/cluster` and `internal/media` passed.

## Real processes

The host took 2% of the time at most. Each row ran once.

| Case | Before | After |
| --- | --- | --- |
| `ROUND=1 HITCHES=1 rush-network 200 5000`: refused | 78, after 12 s at the median | 0 |
| `ROUND=1 rush-network 300 2400`: refused; delay at p99 | 0; 64 ms | 6; 164 ms |
| `hitches 160 350 2.5`: worst resume; rooms moved | 1.1 s; 21 | 1.0 s; 19 |
| Five relays of 420 packets a second, of which one stops for good: worst resume; violations | 4.5 s; 8 | 6.2 s; 2 |
| Eight relays at 95%, of which one pauses for 600 ms: moves | 10 | 14 |

In the last row, both builds' queues stayed full to the end. `hitches` breaks the check of resends' ages on both, probably because it holds packets after they have left the relay.
Nine runs on a host that took half of the time gave only a lead. Four runs at once overloaded the cores, and are void.

## The simulator

Each case ran twelve seeds on both builds, with five relays.

- Dips that deepen or return, behind shared queues of 1 and 20 ms, moved the same number of rooms.
- No room moved among congested relays that lost 10 or 30% of their heartbeats, halted again and again, or paused for 150 or 250 ms.
- Pauses of 400 and 800 ms moved 274 and 228 rooms, against none before.

## Changed tests

- `TestSearchesDoNotEndTheWaitForAnOwnerWhoseNetworkIsFull` still fails if searches end the wait, or if gaps earn no patience. But it now covers only an owner that has missed heartbeats. The case that it dropped is the bug above.
- `TestASourceThatHasFinishedGetsNoMoreDTLS` is as strict as before. It passed 300 runs, and failed 20 of 20 without the hush, and 20 of 20 without the wait between last flights.

## Not tried

A congested leader of the store is also suspected sooner, so its hitches may cost more elections. Nobody counted those.
