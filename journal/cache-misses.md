# Cache misses: three attacks, none kept

## Problem

Outside the kernel a relay used 42% of a core where the bare forwarder used 10%. `perf` put about 12 points of
that on some 35 single instructions, each a first touch of one peer's state. Between two ticks the kernel passes about 2 MB of
packets through the core's cache, so everything is cold each time. We expected prefetching to win back 10%.

## Measuring 3% on a noisy machine

The same binary ran at 750 to 1,150 streams a core within minutes, and two cores side by side differed by as much. These
virtual machines have no hardware counters. What worked was to run **both relays on the same core**, each under its own `bench`, at
a third of a core each, and compare their CPU times. Two copies of one binary then agree within 1.5%.

## Options

CPU against the unchanged relay, in that way:

| | Xeon | EPYC |
| --- | --- | --- |
| Prefetch instructions, some rooms and packets ahead (e96bb4a) | 0.96 to 0.98 | 0.95 to 0.98 |
| Huge pages for Go's heap, by `MADV_COLLAPSE` | 0.93 to 0.98 | 0.96 to 1.00 |
| Both | | 0.92 to 0.97 |
| Keep the newest page of history at hand | 0.97 to 1.01 | |
| That, with streams, lists and SRTP state inside their owners | 0.98 to 1.03 | |
| Profile-guided compilation | 0.97 to 1.02 | |

Plain loads in place of prefetch instructions, which need no assembly, gave anything from 0.91 to 1.09 when switched on and off inside one relay.

- **Prefetching** moved the stalls into the prefetching code, which has to follow the same pointers, eight deep. What was left did not
  pay for assembly, and for a second copy of the core's access pattern that each change would have to keep in step.
- **Huge pages** cost 10% more memory. Go has no switch for them, and advising its heap would let a shard stall in the kernel's
  compaction of memory. A machine whose `transparent_hugepage` is `always` should get them unasked; that was not run.
- **Layout** was our first guess, and the journal's "next thing to try". It gave nothing.

The 5% came from [fewer messages](gathering.md) instead.

[Room order](room-order.md) later made prefetching simple enough to keep.
