# Ten times the control load: what broke, in order

The target is 300,000 rooms on 400 relays, with 2,000 joins a second. Three store members had an 8-core virtual
machine each. Every figure here is from one run.

## 1. Our own hedging

The first client sent a fresh copy of a call every 100 ms until one was answered. That is right when one member is
paused, and ruinous when all are busy: each slow call became 25, which kept them slow. The load generator met the
same collapse at 550 joins a second on a busy machine.

| 400 simulated relays, 2,000 joins a second | Median | p99 | Failed |
| --- | --- | --- | --- |
| A copy every 100 ms, gRPC served as an HTTP handler (bbeb04c) | 2.5 s | 3.9 s | 115,590 of 180,000 |
| One copy a second to each member, delay by latency, native gRPC (ab7f846) | 33 ms | 1.4 s | 89 of 180,000 |
| Gentle compaction every 3 minutes, a queue on each node (ee6117c) | 34 ms | 462 ms | 0 of 640,000 |

The frequent copies were there because a write sent to a dead leader vanishes without an error. The member now
refuses its open calls when the leader changes, so the client knows when to send again and need not guess. An external
etcd does not do that, and there a lost write is sent again after a second.

Serving gRPC through `ServeHTTP` was the simple way to share one port. In the profile, `net/http` and its hand-offs
cost about as much as the calls themselves. Connections are now passed to gRPC by their TLS protocol name.

## 2. Compaction

We guessed that compacting every 30 s would keep each round small. But etcd reads every key in each round, whatever has
changed, and holds up writes for each batch. With a million keys, by our arithmetic, a round takes about as long as the interval. Now it runs every 3 minutes in
smaller batches with longer pauses. We changed the interval and the pace together, so do not know each one's share.
It still raises the p99 from about 110 ms to 540 ms while it runs, and history takes six times the space.
The copies of each record under its relays are two thirds of the keys. Keeping only pointers there would shrink the file
but not the key count, and add a read to every change; it was not tried.

## 3. Releasing idle rooms

With 399 real nodes, creating 2,000 rooms a second held for exactly 60 s. Then the first rooms, which nobody had joined,
gave up their relays: as many writes again, which bypass the queue. From then on most calls failed.

- **Batching the releases,** every 4 to 8 s on each relay, changed little: 35,911 of the 80,000 calls after the first
  minute failed, against 144,309 of 180,000. So the cost is in the keys written, not in the transactions. It was dropped.
- **Releases wait while answers take over 50 ms,** for ten minutes at most (23d13ea). The machines were gone by then, so this was
  compared only on one busy machine with 37 relays, where neither version failed a call: p99 658 ms before and 421 ms after.
  That is one run each, and the change also removed some copying from the relays' upkeep. It needs the large run again.

Those runs also moved 13,000 and 5,000 rooms off healthy relays. Their machines, with 33 relays each, were about 90% busy
in the second run, and the tunnels that carry heartbeats share those cores. We take that for the cause, but did not prove it.

## What did not grow

An idle relay used 0.05 to 0.08 cores and 31 MB in a cluster of 39, and the same in one of 399. Listing 399 relays took 0.13 s.

## What is left

etcd counts all the remaining keys for each page of a list, so listing is quadratic: 0.6 s for 30,000 rooms, and
13 s for 216,000 on the overloaded cluster. Each relay's probe of the store is a linearizable read, 1,000 a second from 400 relays.
