# Reading the device's queue without Go's scheduler

## The problem

The aim was 530 streams a core on sockets, where f56a07b1 carries about 440. A profile of 444 streams of `capacity`'s mix on two Xeon cores was as flat as [before](cost-on-sockets.md), but for one thing.
[Reading the device's queue](bugs/resends-leave-late.md) before resends took 199 µs of a stream's 2,556, and about 100 more in Go's scheduler and its collector. The kernel's own part of that was 38.

Each reading started a goroutine, and the netlink library started two more to watch its context. The shard then waited on a channel. Its thread is locked, so that hands its P to another thread and back.

## Options

| Option | |
| --- | --- |
| Readings that stay fresh for longer, or only for resends near their limit | They weaken the promise on age, as [found before](cost-on-sockets.md#against-f80b0d0b-12-times-was-not-reached-either). Not built. |
| A reading on the shard's own thread | The kernel's lock could stall the media. Not built. |
| The socket's own count of unsent bytes | It takes a queue that drops for an empty one. Not built. |
| A plain socket alone | It gave 1.005 before, and left the wakes. |
| A reader that sleeps in an ordinary system call, or in Go's poller | The runtime would take its P every 10 ms, which sets its monitor thread spinning, or wake a second thread for each reading (reasoned). |
| **A reader that lingers on a futex, with a P of its own, and a sender that waits on another** | Kept, with the plain socket, and the answer parsed in place. |

Both waits are hidden from the scheduler, as a shard's sleep is. The calls that can meet the kernel's lock are not, so they cannot hold up a collection. The reader's goroutine ends 30 ms after the last request.
Readings are asked for exactly when they were, and no margin has changed.

**It gained** about 6% in that profile: the readings fell to 90 µs and the scheduler from 129 to 39, on a host that was a fifth faster meanwhile.
Fewer resends expired too: 924 for 1,109 in that mix, and 2,479 for 3,785 at 15% loss, in single runs. **It costs** one more P.

**On three EPYC cores it gained only 3%.** Three rigs ran `fifth.yaml` side by side under `perf`, one with 57ca6be4 and two with all of this page's changes.
They made 364 against 375 and 373 streams a core, 339 against 350 and 346, and 392 against 418 and 401. In three more rounds the host withheld 180 to 300 s of CPU, and the ratios ran from 0.94 to 1.39.

## Where a stream's second goes

These are the µs of the last of those rounds, with the mean of the two new rigs. The limit is [the earlier one](dense-core.md#where-the-time-goes) for sockets: the kernel's cost of these messages as it is, and our own code with all its state in the cache.

| | 57ca6be4 | Now | Limit | Why it is above that |
| --- | --- | --- | --- | --- |
| `sendmmsg`, for 107 messages | 597 | 580 | 580 | Longer runs cost delay. |
| Polls, `recvmmsg`, and interrupts on an idle core | 649 | 639 | 639 | |
| SRTP | 229 | 228 | 165 | Cold keys and payloads |
| The media core, with the shard's checks and commands | 542 | 512 | 120 | Cold lines |
| Prefetching | 137 | 143 | 15 | |
| Reading the device's queue | 102 | 77 | 20 | Two wakes for each |
| Go's scheduler and collector, and sleeping | 94 | 77 | 30 | |
| The cluster's rounds, lessons' upkeep, the store and metrics | 146 | 148 | 60 | They poll every room. |
| **All** | **2,498** | **2,405** | **1,630** | |

## Against f56a07b1

Three runs each, in turn, on a quiet EPYC machine. They include [the probes](lulls.md#probes-only-for-a-report-that-is-overdue), [TURN's changes](cost-of-turn.md) and the prefetch below. `fifth.yaml` had three cores, and the others one each, side by side.

| Streams a core | f56a07b1 | Now | Late frames, %, before and now |
| --- | --- | --- | --- |
| `fifth.yaml` | 413, 439, 415 | 495, 438, 441 | 0.06 to 0.08; 0.03 to 0.06 |
| Pairs on the SDK | 299, 309, 308 | 345, 332, 300 | 0; 0 |
| Classes with small tiles | 871, 932, 907 | 1,113, 1,126, 981 | 0; 0 |
| Pairs with 15% loss on both links | 157, 169, 163 | 207, 190, 173 | 5.4 to 6.5; 4.8 to 6.3 |
| Pairs on TURN | 46, 48, 47 | 60, 61, 54 | 0; 0 |
| The peak's thin media | 1,698, 1,789, 1,738 | 2,175, 2,106, 1,760 | 0.015; 0.011 to 0.015 |

Median delays were equal or up to 2 ms lower, and no promise broke. The host's speed varied by a fifth between runs, as the load generator's own time shows. Divided by that, `fifth.yaml` gained only about 1.03. **So the aim is missed.**

Sharing one Xeon core with f56a07b1, 57ca6be4 made 0.94, 0.98 and 0.99 times its streams, so the new estimator and the rules for shared links cost about 2%.

On the busy Xeon, both runs at 15% loss with no witness counted four resends as too old, one of them on 57ca6be4. Five runs with a witness had none. In three of those it timed six suspects at 394 ms or less, so the pair had held them.

## What a nearly idle person costs

326 people of the peak's thin media on a relay of two shards, with 744 standby sessions, on a busy Xeon. The figures are µs a second for each person, before the changes.

| | µs | |
| --- | --- | --- |
| Sending and receiving | 220 | 53 packets |
| Ticks that find little to do, with their prefetching | 190 | 200 a second, each with cold lines |
| The media core's upkeep | 93 | 10 a second |
| The rest of the shard, with its sleep and the readings | 275 | |
| Go's scheduler, and its preemption of the shards | 183 | 9 context switches |
| The cluster's rounds over every room | 140 | Presence and bills 4 times a second, and silences 25 times |
| The lesson's upkeep, and its WebSockets | 140 | Every 2 s |
| Mirror calls, heartbeats and reports on links | 150 | |
| The collector, and all else | 175 | 43 KB of garbage |
| **All** | **1,565** | |

So it is polling with cold caches, and packets are a seventh. No part is large. Two changes were made:

- [Probes](lulls.md#probes-only-for-a-report-that-is-overdue) fell from 0.64 a second to 0.09, each with its reply and two signatures.
- A room with no arrival now has its timers' lines prefetched, and its streams' if something is due. Sharing one core, that gave 1.06, 1.02 and 1.02, and no loss for pairs at full rate.

Passing such a room by altogether would save about 8% more (computed). It was not built: every command would have to end the room's rest, and one that forgot would delay media. And the peak's limit is its packets, not its cores.

## What stands in the way

530 needs a sixth less than today. The kernel and Go's cipher are three fifths of the time, and cannot be changed from here without [the fast path](fast-path.md). The media core with its prefetching is over a quarter, and no function of its own has over 0.7%.
The readings, the runtime and all other threads together are an eighth, so even removing them would not do.

## Wrong guesses

- That thin media spends its time on system calls. The machines' 30% in the kernel is mostly their tunnel's: the relay's own calls are a fifth of its time.
- That the readings' share would hold on more cores. Shards share readings, so on three cores they had been 4% and not 8.
