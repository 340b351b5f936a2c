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

## 8. Two standbys, and the thread that applies writes

A second standby made each write five keys: the room, three copies and a receipt. The first run after that (400 relays, members of 6 cores) lost half its joins within 4 s of starting. Only 3 rooms moved, so the
detector held where section 7's had not. etcd's applying thread had 0.58 of a core, the collector 0.86, and 0.56 of that was work forced on goroutines that allocate.

A run with real relays cost 200 cores. So most options were compared on two smaller rigs, one run each, on machines whose stolen time varied from 0 to 25%.

**32 real relays, 120,000 rooms, 1,000 joins a second.** Three changes were made at once. Each has a count of its own, but the p99 of a change, which fell from 285-395 ms to 200-255, is their joint gain.

| Change | Its own effect | |
| --- | --- | --- |
| A fixed window for gRPC (41b9be4) | A member's packets fell from 26,500 to 21,700 a second, some of that from fewer redirects. gRPC had been measuring the path with a ping for nearly every call. | Kept |
| A relay keeps a client unless it is a whole class fuller than another (dfa48ca) | Redirected joins fell from 72% to 53%. Each costs a TLS handshake and a read, and the first in a room a write. | Kept |
| Short reads without etcd's copy of the uncommitted keys | None: 117 ms of CPU a second before, 130 with the barrier after, and the same for the collector. | Dropped |

I had reckoned that copy at 400 MB of garbage a second. But reads are released in batches by one round through the quorum, and a batch shares one copy.

**400 simulated relays that make a real lesson's calls, 300,000 rooms, 2,000 joins a second,** without releases. The figures are a change's time in the store alone.

| Calls | `GOGC` | Median | p99 |
| --- | --- | --- | --- |
| As they were: 3.75 writes and 10 reads a lesson | 100 | 126 ms | 1,061 ms |
| | 400 | 140 ms | 1,478 ms |
| An owner starts from the record that it holds, and does not read first (622d65d) | 400 | 78 ms | 593 ms |
| Also a fifth of joins redirected, and no dial at a standby | 100, two runs | 84, 90 ms | 960, 2,500 ms |
| | 400, two runs (4fd28c7) | 31, 59 ms | 294, 568 ms |
| The same, but the owner reads first | 400 | 89 ms | 742 ms |
| The same without the read, and without the standbys' copies | 400 | 27 ms | 182 ms |

Past saturation the collector's headroom is worth nothing, and just under it a great deal. The member had lost the relay's pacing of its collector when it became a process of its own. It now takes up to 400% while it allocates fast.
The benchmark's clients had still dialled a standby, as those of 38a3309 did. They now ask the owner to, which takes two reads off the store and puts four calls on the relays. A room also counted as awaited for 5 s
after its only visit had ended, which made light loads look uneven (d557f6f). That change was not measured by itself.

**A cure that did harm.** Once answers take a second, each call goes to all three members, which must feed the overload. So a call that had waited no longer than the node's others sent no copy (0349bc5). In the
second run with 400 relays, 8,600 rooms moved in a minute as `storeless`, and none had in the first. One member falls behind the others. Its nodes saw all their calls slow alike, and so stayed with it, while their
neighbours had prompt answers from another. The copies are how a node finds the quicker member. That is inferred from the causes and the members' warnings, and the revert (31f89d7) was not run at that size.

With all the rest, that run carried 1,500 joins a second and lost 26% at 2,000. The applying thread was then 80% busy. Touching 12 GB beforehand did not rid it of the kernel's cost for new pages.

## 9. What grows in a soak

An earlier soak had one member and 7 writes a second, and that node still grew by 5 MB in its last 40 minutes. With three members, each keeps its last 40,000 entries of the log, so at that rate it would grow for the whole hour. The soak
now has more writes beside it, so that this fills early. The members' memory stopped rising when it should by that count: after about 11 minutes with 40 more joins a second, and after 25 with 15. No heap profile was taken to confirm it.

| Members' memory by ten minutes, MB | | Outcome |
| --- | --- | --- |
| 40 more joins a second, 3 cores | 253, 426, 443, 448, 454, 456 | The machine was full, so `bench` fell 0.5 s behind and the run failed on resumes and refusals. |
| 15 more, 6 cores | 185, 296, 372, 381, 383, 385 | Passed. |

An hour cannot tell the last 1 to 2% from a slow leak.

## What is left

- **Fewer keys.** The last row above bounds what it gains to leave the standbys' copies alone when only the list of clients changes. It was not built: a drain and a complaint both go by the standby's list, and
  even that row misses 100 ms before any HTTP call or confirmation. A join could also do without its receipt, since making it twice is harmless.
- **A departure cannot release its room in the same write.** The owner keeps a member's tokens across a reconnect, which the budget's promise needs.
- **The target of 100 ms** was missed at 1,000 joins a second too, where a token, which is one read, took 25 ms at the median. A change is six round trips, between machines that are half busy and carry their own tunnels.
- **Past its limit the store does not degrade gently.** Calls that have been given up still cost their work, and a leader resigns for being slow when all members are.
- **Compaction** goes through at most 16,000 versions a second, by its batch and pause, and this load writes more. It suits a rush, and not hours at that rate.

## The figures of earlier builds

These are from before rooms had a second standby.

300,000 rooms and 400 relays, on AMD EPYC virtual machines of 8 cores, 2 ms apart, with three for the store. Their network runs
through tunnels that use those cores. With `-urls`, `-keys` and `-store-members`, the benchmarks use a running cluster.

**Real relays,** 16 or 17 to a machine. Four machines each ran `-bench API` and then `-bench Joins`, with
`-rooms 75000 -rate 500` and their own `-first-room`. The worst of the four is given. A join here is signalling over TLS to
the owner and the standby, without media. Its member leaves after a second, so the store takes about 5,000 writes a second.

| | runs | median | p99 |
| --- | --- | --- | --- |
| Create a room, at 2,000 a second | 5 | 9 to 17 ms | 20 to 41 ms |
| Change a budget or remove a member in an empty room, at 2,000 a second | 5 | 9 to 16 ms | 19 to 40 ms |
| List all rooms; back them up | 1 | 9.2 s; 11.3 s | |
| Get a token and join, at 2,000 a second | the 2 good ones | 108 to 138 ms | 321 to 393 ms |
| | the other 3 | 130 to 780 ms | 3.3 to 5.2 s |
| Change a running lesson's budget during those joins | the 2 good ones | 28 to 34 ms | 135 to 181 ms |
| | the other 3 | 38 to 281 ms | 0.7 to 2.5 s |

**The joins are at the limit of these machines.** In three of five runs heartbeats came late, relays took rooms from healthy
ones, and up to 2.7% of joins failed. The builds differ a little. Only the last run has the present choice of witnesses, and it was one of
the three: its machines were slower, two were starved for 4 s on purpose, and its store fell behind once a compaction began.

An idle relay used 0.06 cores and 34 MB, as in a cluster of 39, and 0.17 to 0.25 cores during the joins. A member of the store used 0.2 to
0.5 cores when idle. During the joins it used up to 4.2 cores, 4.8 GB of memory and a database of 3.4 GB.

**Simulated relays,** each with its own connections and watch, and every room in a lesson:
`-bench Store -rooms 300000 -relays 400 -duration 400s`, two runs. None of the 1.6 million joins failed.

| | median | p99 |
| --- | --- | --- |
| Store a join, at 2,000 a second | 13 to 14 ms | 43 to 54 ms |
| The same while the store compacts, by 20 s period | 15 to 19 ms | 39 to 47 ms |
| The same in the 20 s in which a compaction starts, and holds up writes for 0.8 s | 11 to 15 ms | 579 to 592 ms |
| A join reaches the owner's and the standby's watch | 5 to 6 ms | 18 to 20 ms |
| Store the takeover of a dead relay's 750 rooms | 45 to 61 ms | 73 ms at worst of 10 |
| All 400 relays read their rooms at once | 2.4 to 2.5 s | |

A compaction starts every 3 to 6 minutes. A member with a database of 2.7 GB that started on an empty disk was ready after 50 s,
not counting the check of its copy, which reads about 270 MB/s.

**Joint gains.** These were measured only together, so no part's own share is known: the rows for ab7f846 and ee6117c, the gentler compaction, the receipts with the collector, and the run with tokens that write nothing.
