# The cost of a stream on plain sockets: 1.35 times was not reached

## Problem

We wanted 1.35 times bcdecc3's streams a core with default settings, across a veth pair, on `capacity`'s mix. **The relay is level with bcdecc3.**
On a quiet Zen 3 host it made 479 to 561 streams a core in four runs, against 504 to 586 in turn with them. Sharing one Zen 5 core, it made 1.025 times as many.
Late frames were 0.03 to 0.10%, against 0.04 to 0.06%.

## Against the roofline

Microseconds for one second of one outgoing stream. They are means of those four runs of `tools/rig/veth` on `fifth.yaml`, split by `perf`. The relay was 8b7478e without huge pages.

| | bcdecc3 | Now | Roof on sockets | Distance |
| --- | --- | --- | --- | --- |
| Send | 480 | 485 | 480 | 1.0 |
| Receive, with the polling threads | 458 | 538 | 458 | 1.2 |
| Waking, and time that no thread was charged | 140 | 111 | 61 | 1.8 |
| SRTP | 261 | 218 | 63 | 3.5 |
| The media core and the shard, with prefetching | 463 | 506 | 57, with the next row | 11 |
| Signalling, metrics and Go's runtime | 86 | 97 | | |
| **All** | **1,888** | **1,955** | **1,120** | **1.7** |

The roof takes the kernel's cost of bcdecc3's messages as given. Its other rows are AES at the hardware's rate, and a skeleton of the core with dense state and no policy. Those were
measured on a Zen 5 core, where bcdecc3 takes 1,384 in all, and are scaled here by 1,888 over 1,384. On paper the hardware needs a sixteenth of what the relay takes.
`recvmmsg` alone ranged from 166 to 344 between runs, so that row's rise is uncertain. Colder receive buffers, which [room order](room-order.md) brings, may be part of it.

The kernel is 58% of the time. With it unchanged, 1.35 times needs all the rest to fall to a third, and Go's AES-GCM alone would take most of that third.

## What was tried

| Change | Gain by itself | Kept |
| --- | --- | --- |
| [Holding a pair's runs](gathering.md#pairs-again-and-why-their-runs-are-still-not-held) | 3% of the relay | No: 11 ms more delay in Chromium |
| Audio ends a run | 3% of the messages | Yes |
| [Huge pages](huge-pages.md) | 7% on a crowded host, none on a quiet one | No |
| [Freeing confirmed packets](early-release.md) | 60% of history, for under 1% more time | Yes |
| Batches of 256 packets for `sendmmsg`, not 64 | 1.005, in one run on a shared core | No |
| More prefetching, below | Up to 2% of a shard on a crowded host, none on a quiet one | Partly |

### Timing changes of 1%

Two relays on one core preempt each other, and whichever runs second finds other buffers cold. Two builds that differ only in the core then differed by half in `recvmmsg`.
A prefetch has no effect beyond its tick, so a trial build instead drew each option at random for each tick, and logged the thread's CPU time.
A regression on the options and the tick's packets then gives each effect to 0.3%, from one run of 25 s with 300 streams.

| Prefetch of | Change in the time outside system calls, % | Kept |
| --- | --- | --- |
| Keys, ledgers and repair records, for a peer whose RTCP has come | -2.1 | Yes |
| The end of the ring of sends | -1.2 | Yes, as before |
| The records of history's newest pages | -0.9 | Yes |
| The repair records of a track that is due | -0.7 | Yes |
| What a peer's upkeep reads, when it is due | -0.5 | Yes |
| A waiting run's first packet, as the run ends | -0.5 | No |
| The next arrival's bytes, or only its header | -0.1, 0.0 | No |
| A batch's sessions and rooms, before it is sorted | +0.4 | No |
| The place in history that is written next | +0.4 | No |
| The next packet of a run | +0.6 | No |
| The room's list, spread between the calls to AES | +0.7 | No |
| The end of each stream's log | +1.0 | Removed |

That time is half of a shard's. In three other runs, a room's list of objects was worth 8 to 19% of it. All those were on a crowded Zen 5 host.
On the quiet Zen 3, in two runs, the list was worth 5% and room order 9%. There the kept rows together gave nothing: +0.5% for the rings, and -0.4% for RTCP.

Three stalls that the profile showed on single lines were removed without being timed apart. Go checks a pointer to an array by reading its first byte, which was a miss
on each page of history, so pages are now slices. The repair scan read the log for packets that were already settled. And each tick read the oldest page's record.

## Wrong guesses

- We expected fewer messages to be the largest gain. On a link of twice the media's rate, each message saved is paid for in delay.
- We added up the samples on single loads, and expected 12% from prefetching them. Most of that time reappeared in the prefetches, or on the next cold line.

## What is left

The core is flat: outside AES, prefetching and copies, no function has much over 1% of the relay's time. Only a rewrite with one dense block for each room could approach its roof, and that was not built.
At 0.3 of the core's time it would give about 1.2 times. The larger gain is [the fast path](../docs/deploying.md#the-fast-path), which takes on the kernel's share.

## Against f80b0d0b: 1.2 times was not reached either

The relay is level with it. On a quiet EPYC machine, `fifth.yaml` on three cores gave 458, 504 and 473 streams a core by its own threads, in turn with 453, 497 and 470.
Late frames were 0.049, 0.051 and 0.047%, against 0.076, 0.058 and 0.056, and an aim of 0.035. In `sim`, three seeds give both builds the same: 0.08, 0.03 and 0.02%. So a seed decides more than that gap.

The new estimators add about 2% to a profile on one core. The largest part that is no packet's work is [reading the device's queue](bugs/resends-leave-late.md) before resends, at up to 9% with its wakes.

| A reading every 2.5 ms, in two runs | µs of CPU | Context switches |
| --- | --- | --- |
| As it is | 274, 300 | 5 to 9 |
| On a plain socket ([the patch](variants/queues-on-a-plain-socket.patch)) | 213, 217 | 5 |
| And by a goroutine that lasts | 192, 194 | 4 to 5 |
| And with no timer on the wait, which is not safe | 166, 167 | 4 |
| On the shard's own thread, which the kernel's lock could then stall | 75, 82 | 0 |

| Side by side on three cores each, three times | Streams a core, over the build before | Kept |
| --- | --- | --- |
| The plain socket, with [fewer wakes](join-cost.md#the-third-attempt-fewer-wakes) | 1.005, 1.005, 1.002 | Only the wakes, for joins |
| And readings that count as fresh for 20 ms, not 1 | 1.06, 1.03, 1.07 | No |

The machine was crowded by that, and four of the nine runs had no verdict. We expected 3% from the plain socket. Our guess is that three shards keep the one reader busy, so a cheaper reading only brings the next one sooner.

The last row bounds what any change to the readings can gain. It had 1.6 to 4 times the late frames, since an old reading's allowance drops resends.
Reading only when that allowance would drop one should mend this. But a queue that fills at once would then go unseen for 20 times as long, which weakens the promise on age, so it was not built.
