# Huge pages for the heap: twice landed, and taken out

## Problem

A tick visits thousands of small pages, once each. In a virtual machine each visit that misses the TLB walks two page tables, and prefetching cannot hide that.
[The first trial](cache-misses.md) was dropped because `MADV_HUGEPAGE` lets a shard's own page fault wait while the kernel compacts memory.

## What was built

7ca9966 had a goroutine look over the heap every 2 s. It moved each 2 MB stretch that was seven eighths resident with `MADV_COLLAPSE`, one every 20 ms.
The wait for compaction then falls to that goroutine, and little memory is added.

| | Small pages | Huge pages |
| --- | --- | --- |
| A crowded Zen 5 host, 300 streams: a shard's time outside system calls, over its time in them (one run each) | 1.13 | 0.96 |
| A quiet Zen 3 host, 900 streams across veth: streams a core | 493, 520, 561, 479 | 510, 487, 491, 510 |
| The same runs: the core and SRTP, over the time in `sendmmsg` | 1.39 to 1.58 | 1.41 to 1.47 |
| The same runs: packets dropped by the pair | 0, 0, 0, 0 | 438, 303, 0, 0 |
| Late frames, % | 0.03 to 0.10 | 0.04 to 0.05 |

## Why it went

The first row promised 7%, and the quiet machine showed none. Worse, one of its runs counted a violation of a promise, beside those 438 drops. Which promise was not recorded.
Drops at the pair mean that a polling thread was held up. On that machine only the runs with huge pages had any, though a crowded machine
has both drops and such violations without them. With no gain to set against that doubt, 07c93f2 took it out.

A move is not free for others. A test program that touched a stretch while it was moved waited 0.3 to 2 ms on one virtual machine, and 1 to 17 ms on a crowded one.
Touching a huge page just before, in the hope that the host would then have backed the next one, changed nothing.

A machine whose `transparent_hugepage` is `always` gets huge pages without any move. That was not run.

## The second try

[The dense core's profile](dense-core.md#pages-not-lines) pointed at the page tables again. One relay on a Zen 5 core, with 330 streams on the fast path, was profiled before and after its heap was moved from outside:

| µs a stream-second | Before | After |
| --- | --- | --- |
| Prefetching | 151 | 62 |
| The media core | 354 | 263 |
| `sendmmsg`, which shows the host's drift | 352 | 319 |

That is a tenth of the relay. We took the old violation for [the rig's own](fast-path.md#keeping-it-right), and landed the moves again, with none under 100 streams or during a crowd.

**That repeated the first mistake.** A quiet Zen 3 host again showed no gain: 479 streams a core with and without on sockets, and 616 against 618 on the fast path, as medians of six runs.
And in that machine's first round, all six builds with huge pages counted violations, from 3 to 22, five of them with no drop at the pair. The two builds without had none, and nor had any of the 106 later runs.
The script again did not record the promise. Our guess is the age limit as the taps see it: on a fresh machine the host has yet to back the 2 MB that a move clears, and
this kernel cannot be preempted meanwhile, so arrivals wait unstamped in the pair. They were taken out again.

Do not move memory while media flows. Huge pages that are taken before the first lesson were not tried.
