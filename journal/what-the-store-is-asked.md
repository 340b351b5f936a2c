# What the store is asked at the peak

## Problem

At the peak a call to the store took 40 ms, and a change 0.15 s at the median. After a zone's loss joins fell to a third, and when everyone left, calls failed for 15 s. The fixes to bills since 0.7 had never been counted.

## The counts

[A patch](variants/store-trace.patch) has each member write a line for every call and every message of a watch. `bench` played `peak` at 1/500 on six real relays with webhooks on: 154 people in 62 rooms, who join within 20 s, and whose rooms are deleted as they leave. Each build ran once.

| | f56a07b1 | 57ca6be4 |
| --- | --- | --- |
| A room is made | 1 read of one member, 1 write of 2 keys and 0.85 KB, 1 read of the restores' waits | The same, without the last read |
| A token | 1 read through the quorum | The same, and it shares calls |
| A join: writes | 0.88, of 5 keys and 5.2 to 6.8 KB | 0.89, the same |
| Of those, to place a room on another relay | 0.06 | 0.07 |
| A join's write: messages of watches | 6 | 6 |
| Reads of rooms by relays, for each person, until all was settled | 2.9 | 2.7 |
| A leave | One write for 7 to 9 rooms, with 4 keys and 4.6 KB for each | The same |
| A deletion | 1 read, and 1 write of 8 keys and 2.9 KB. A quarter took two writes. | Always one write |
| An event, of which a lesson has 8 | No write of its own. A deleted room leaves one key, which a later write drops with up to 124 others. | The same |
| Books: writes | 160 | 113 |
| Heartbeats: writes; reads of all | 170; 26 | 216; 228 |
| Reads of deleted rooms' remains | 0 | 166 |
| **All writes; their keys** | **626; 2,207** | **610; 2,121** |
| An idle relay, each second | 2.5 probes and 0.8 other reads, besides 10 calls for the cluster's backlog and chores | The same |

At 1/120 on nine relays, a join's reads were 0.4 at the owner and about 1 at a standby. In a run that lost three of nine relays, the takeovers took 16 writes of 5 keys and 0.6 KB, one for each pair.

**The fixes to bills cost no write for a join, a leave or a lesson.** They cost a read of all heartbeats at each beat, and beats for as long as a book has entries. A room that is deleted within seconds of its lesson's end is also looked up by its relays 15 s later, with up to six reads, at 128 a second for each relay.

## What the runs on many machines showed

| Symptom | Cause | Outcome |
| --- | --- | --- |
| Calls take 20 to 40 ms, on members that are 60% idle | A third to a half is at the member, behind syncs. The rest is each relay's own queues. | [Reads no longer wait for syncs.](read-index.md) |
| A change takes 0.11 s at rest | It is the caller's round trip and three more in series: a read, the write, and a question to the owner, which was repeated until the answer was yes. Each took 17 to 25 ms at a loaded relay. | The question now leaves with the write, and the owner answers as it applies the record. |
| 15 s after a zone's loss, two members move 97 MB a second for 280 writes. The rush took 43 for 1,600. | For a gauge, every watcher of a silent relay read all of its rooms every 5 s. A small run shows those reads. That they were most of the excess is my reckoning. | About one watcher does, by lot. One that has found a wait follows it to its end. |
| A change takes 7 s at p90 in that loss | A quarter as many answers were `pending` as there were changes. By the code, each waits for the last client's word on the lost owner. The bench also waits 3 s at a dead node. | Unchanged |
| Everyone leaves: for 2 s calls take up to 0.9 s | Each relay wrote all of its rooms at once, 145 MB in all, and no member refuses upkeep. | A relay has 50 rooms in the store at a time. |
| Then calls fail for 5 to 10 s | The bench deletes 30,000 rooms from 3,840 callers. Three members took 6,500 a second, and refused one in 40. | Unchanged: that is the intake's work, and the callers repeat. |

## Smaller costs

| Change | What it was |
| --- | --- |
| A node's second watch gets ten messages a second at most, and a succession's notice at once. | Half of all watches' messages. If the first watch's member is lost, a busy relay's other events come up to 0.1 s later. |
| The guard checks a record's place by the index. | Its scan of the whole revision was 9.6% of the members' CPU in `BenchmarkZone`, and the guard's reads fell from 12% to 4%. |
| etcd prints no slow request. | It did so for a warning that is dropped. Found by reading, and not timed. |
| A relay's books are read in two calls. | Six, inside a write's 2.5 s |
| The search for rooms of unregistered relays is one call. | One for each relay, every 5 s |

## Old against new

The new build is 57ca6be4 with only these changes. They ran in turn on 32 EPYC cores, three times each. `-bench Lessons -rooms 30000 -relays 40` had steps of 3 s, and did not wait for the members' first check of their disks.

| Before rounds were paced | 57ca6be4 | New |
| --- | --- | --- |
| Whole lessons a second, with changes within 0.1 s at p99 | under 1,200; 1,566; 1,371 | 1,371; 1,566; 1,566 |
| A change's p99 at 1,371 a second, ms | 434; 52; 51 | 83; 41; 47 |
| Members' CPU for a lesson at that rate, ms | 9.9; 9.0; 9.3 | 9.7; 9.7; 10.1 |

**On quick disks the store carries no more lessons than before,** within the spread.
`-bench Zone` with 1,300 joins and 11,000 reads a second ran there under `strace`, for syncs of 3 ms. It failed calls in one old run and two new ones, with a join's p99 at 0.2, 0.3 and 6.4 s against 3.7, 0.3 and 3.0. The members used less CPU in the bad runs, so I suspect the tracer.

A second series had paced rounds and no tracer, on a noisier host, which withheld 9 to 32 CPU-seconds from an old run and 1 to 31 from a new one.

| | 57ca6be4 | New |
| --- | --- | --- |
| Whole lessons a second | under 1,371; under 1,371; 1,371 | 1,566; under 1,371; 1,371 |
| Members' CPU for a lesson at 1,371 a second, ms | 10.5; 9.2; 9.2 | 8.9; 9.2; 9.7 |
| `-bench Joins`, nine nodes, 1,000 a second. A token and a join: median, ms | 55; 38; 44 | 24; 39; 29 |
| At p99 | 135; 84; 95 | 65; 92; 63 |
| A token: median | 14; 10; 11 | 5; 7; 5 |
| A change of a running lesson: median | 20; 17; 19 | 14; 19; 15 |
| `-bench Zone`. A read: median | 8.6; 8.6; 11 | 4.5; 4.7; 4.4 |
| A join's write: p99 | 19; 20; 22 | 27; 22; 21 |

No call of `Zone` failed without the tracer. So reads take half as long, and a join about a third less. The highest rate of joins was not sought.

## On many machines

Each ran once, on other machines. f4c8ad36 also has changes to the line and to placement, so **these gains are joint.** It has no pacing of rounds.

| `peak`, 40 relays | 57ca6be4 | f4c8ad36 |
| --- | --- | --- |
| A change: median, p99 | 117, 536 ms | 65, 476 ms |
| Its mean inside the node, at rest | 72 ms | 46 ms |
| A call from a member's own node, in the rush | 12 to 41 ms | 6 to 8 ms |
| Calls that failed in the 5 s in which everyone left; in the deletions | 90; 790 | 15; 1,740 |

| `peak-zone` | Near 57ca6be4, 90 relays | f4c8ad36, 72 relays |
| --- | --- | --- |
| Writes of rooms a second, in the 15 s after the loss | 390 to 530 | 1,060 to 1,120 |
| The two members' traffic 15 s after it | 97 MB/s | 37 MB/s |
| A change: median, p99 | 0.22, 16 s | 0.05, 6.8 s |
| Calls that failed in the deletions | 7,100 | 6,600 |

## Wrong guesses, and what was not built

| Idea | Why not |
| --- | --- |
| The members lack CPU | Not on machines of 8 cores. |
| Heirs' reads of dead relays' books made the excess after a zone's loss | No relay's profile has them. |
| Heartbeats, which are quadratic in relays | 120 relays read 1,900 small keys a second, and 400 would read 21,000. Only the store can tell which heartbeats hold a rollback, and earlier releases write no other sign. |
| The keeper's reviews and clones | All of `Keeper.Run` is 0.8 to 1.2% of a relay's CPU at the peak, and saving the book half of that. |
| One transaction for several callers' changes | A node has two to five at once, except in a burst. There it would put 25 times as much into raft past the intake, where takeovers wait. |
| No read for a dial at a standby | Its welcome must not go to a removed member. |

## What stands in the way

- **A change is still three round trips and a half,** with the caller's. At p99 it meets a relay whose own round trip to the store is 0.1 to 0.3 s, so 0.1 s needs relays with slack.
- **A member's CPU is spread thin:** applying 19%, gRPC 27%, raft's streams 15%, the log 7%, the index 7%, commits 6%. Three of a write's five keys, and three quarters of its bytes, are relays' copies. Fewer would need a new layout.
- **A burst of deletions is still refused in part,** and on 40 relays twice as often as before. After the zone's loss answers took under 0.1 s meanwhile, so the limiters may refuse more than they must. That is not traced.
