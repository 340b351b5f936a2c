# Huge pages for the heap: taken out, and brought back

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

## Why they came back

[The dense core's profile](dense-core.md#pages-not-lines) pointed at the page tables again. One relay on a Zen 5 core, with 330 streams on the fast path, was profiled before and after its heap was moved from outside:

| µs a stream-second | Before | After |
| --- | --- | --- |
| Prefetching | 151 | 62 |
| The media core | 354 | 263 |
| `sendmmsg`, which shows the host's drift | 352 | 319 |

The doubt had gone meanwhile. Violations beside drops at the pair [are the rig's](fast-path.md#keeping-it-right), and the deadline filter now covers any stall.

The drops are real. These kernels are not preemptible, and a move clears 2 MB that the host may have yet to back, so the rig's polling thread waits and its ring of 256 overflows.
So moves are now fewer. None is made under 100 streams, while the streams grow by a tenth a second, or while nobody comes or goes.
