# Ten times the control load: what broke, in order

The target is 300,000 rooms on 400 relays, with 2,000 joins a second. Three store members had an 8-core virtual
machine each. Unless said otherwise, a figure is from one run.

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
  That is one run each, and the change also removed some copying from the relays' upkeep. The next section does without most of these releases.

Those runs also moved 13,000 and 5,000 rooms off healthy relays. Their machines, with 33 relays each, were about 90% busy
in the second run, and the tunnels that carry heartbeats share those cores. We take that for the cause, but did not prove it.

## 4. A design without the releases

| Option | Outcome |
| --- | --- |
| Place a room only at its first join | The simplest. But the API could no longer name an owner or refuse a room, and every first join would pay a redirect. Not built. |
| Let the placement lapse, and leave the relays' copies | No write, but a week of idle rooms would treble the store, and each relay would read its share at a start. Not built. |
| Put the copies under a lease | etcd still writes a tombstone for each. Not built. |
| **A reservation: one field, and one datagram to the owner (kept, d2f6c74)** | The first join makes it real, in the write that it needs anyway. Otherwise it lapses by the clock. |

With [reused receipts](late-writes.md), a room that is made ahead costs 2 written keys where it cost 10. An older node sees a room
without an owner, which it knows how to place. A lost datagram makes a relay look emptier for a minute, and it still has the last word at the join.
A room is still released by a write after its lesson.

On 400 real nodes, five runs each made 300,000 rooms at 2,000 a second with no failure, at a p99 of 20 to 41 ms.
Those relays had twice the machines of the runs above, so the two are not a clean comparison.

## 5. What we had taken for compaction

etcd counts all the remaining keys for each page of a list, and holds its index's lock meanwhile. We knew that this made listing quadratic.
We had missed two more callers: the sweep of receipts, in 700 pages, and the expiry of rooms, at a page a second.
Our members now answer a page without the count (3250e6d). etcd's streaming range would also do, but gives its revision only at the end.

| 400 simulated relays, p99 of a join | Before | After, two runs |
| --- | --- | --- |
| Between compactions | 76 to 129 ms | 30 to 100 ms |
| During one | up to 543 ms | 39 to 47 ms |
| The 20 s in which one starts | not told apart | 579 and 592 ms |

The receipts and the collector changed too, and the shares are not known. The stall at the start remains. It is probably etcd's pass over its index,
which takes the write lock for each of 900,000 keys. Putting compaction off while the store is busy would hide it from a
burst, but risks the quota, and was not built.

**The collector.** A relay wants 25% headroom for its packet history, and a busy member 100%. Choosing by whether a node is a member
would cost a three-node cluster its memory for nothing. So the headroom follows the allocation rate times the heap that
must be scanned (98a49a1). That took a full relay from 620 to 725 MB in its rush of joins, so a heap that is
over a third history stays at 25. In the first run it chose 100 on the members, and 25 on the 17 relays that we read.

**Probes.** 400 idle relays cost the members 0.2 to 0.5 cores. That is linear and small, so only the busy case was changed: any answer from a quorum now counts as a probe.
One cost did grow: each reading of the voted clock sorted a vote from every relay. It now keeps 16.

## 6. A connection to every peer

A new benchmark takes real joins, departures and releases through the real relays, about 5,000 writes a second. Each tenth join
changes its running room, which the owner must confirm. Among 400 nodes that call nearly always needed a TLS handshake. Keeping
the connections instead makes a relay's cost grow with the cluster. But the owner has the change from its watch anyway,
so the node now asks it in a datagram (7f70552).

| Run, of the worst generator | Join p99 | Change p99 | False takeovers |
| --- | --- | --- | --- |
| 1. Peer connections kept a minute | 393 ms | 181 ms | none seen |
| 2. Kept ten minutes; tokens write nothing | 3.3 s | 715 ms | from the 160th second on |
| 3. Datagrams | 321 ms | 135 ms | none |
| 4. The same, with one comparison fewer in each write | 5.2 s | 2.3 s | 63,000, from the first minute on |

In run 1 the generator's WebSockets also took the API's idle connections. The 100 ms target for a change is missed under this load. In run 2,
etcd's one thread that applies writes was 62% busy, mostly looking up keys.

## 7. Doubt that feeds itself

We blamed run 2 on the connections, and run 3 seemed to agree. Run 4 showed that this was wrong. In both bad runs a relay's CPU
doubled, pongs came over a second late, and it never ended. A witness pings the relay that it is asked about, and
the question went to every pinged peer, also those that are sampled in turn for their load. So a relay that is a little late draws pings from much of the cluster,
and with 17 relays behind one tunnel that keeps them all late.

In the detector's model of 400 relays, one relay in doubt was pinged by 278 others, or by 78 if all had started together.
With only neighbours and partners as witnesses it is pinged by 42 (198b760).

A fifth run had that change (d7f1f19), on new machines that were slower: a creation took 17 ms where it had taken 10. Two of the relays' machines
were starved for 4 s in its middle. **It is no cure.** CPU no longer doubled, and the false takeovers came in bursts that ended, 16,000 in all. But they
began before the starving. When compaction began the store fell behind, and another 6,800 rooms moved because their owners seemed to have lost the store.
The join p99 was 4.8 s, and 2.7% failed. There was no control run, so the change's own effect is not measured.

## What is left

- About 5,000 writes a second is all that these members carry, and compaction takes the slack. Fewer keys for each write is the next
  step: the standby's copy need not follow every join, and a departure could release its room in the same write.
- A slow store should not make a relay look cut off from it. A probe gives up after 1 s, which is also the longest wait before
  it tries another member. That may be the cause; it was not traced.
- With 17 relays behind one tunnel, we cannot tell late heartbeats of our making from the tunnel's.

**Joint gains.** These were measured only together, so no part's own share is known: the rows for ab7f846 and ee6117c, the gentler compaction, the receipts with the collector, and the run with tokens that write nothing.
