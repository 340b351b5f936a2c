# Letting a frame's packets leave together

## Problem

The kernel charges about 1.3 µs for a message and 0.85 µs for each packet in it ([kernel cost](kernel-cost.md)), and our
messages held 1.67 packets. Serving everyone every 15 ms had reached only 2.1, for 9 ms more on every frame, because a
timer cuts frames at random places.

Two facts gave a better cut. A viewer can do nothing with a frame until its last packet. And a viewer of seven
streams has a pacer that passes a whole frame in one tick, so for them it hardly matters when the first packets leave.
A pair's link is the bottleneck for each frame, and there any wait is added in full.

## Options

552 streams on one Xeon core, 61% of them in rooms of eight. The relay switched between the options every 23 ticks and
timed each, since the machine's speed drifts by a third within a minute. Four runs.

| | Packets a message | Time a packet |
| --- | --- | --- |
| Oldest first, across streams | 1.67 | 1 |
| Stay with a stream while nothing is backlogged | 1.85 | 0.93 to 1.00 |
| Largest first among new packets, so that each run gets a shorter tail | 1.95 | 0.97 to 1.06 |
| **Hold a run until its size changes or its frame ends, and stay with the stream** (91c5d74) | 2.28 | 0.91 to 0.96 |
| The same, largest first | 2.30 | 0.89 to 0.98 |

Largest first scans every stream for each packet, and gained nothing for it. Two more were tried against the kept one,
with [both relays on one core](cache-misses.md#measuring-3-on-a-noisy-machine):

| | CPU | Price |
| --- | --- | --- |
| End each run with an audio packet | 1.00 to 1.03 | |
| Hold runs in pairs too, with a burst of 10 ms | 0.97 to 0.98 | 4 ms on each frame of a pair, and twice the burst |

Most lessons are pairs, so their delay was left alone.

## What it costs

`sim`, four seeds, as late frames at 500 and 250 ms, and the median delay of a frame:

| rooms | before | kept | without the gate on loss |
| --- | --- | --- | --- |
| four, `clean` | 0, 0, 38 ms | 0, 0, 41 ms | 0, 0, 41 ms |
| eight, `clean` | 0, 0, 37 ms | 0, 0, 38 ms | 0, 0, 38 ms |
| four, `wifi8` | 0.022%, 1.79%, 71 ms | 0.021%, 1.79%, 71 ms | 0.028%, 1.85%, 73 ms |
| eight, `wifi8` | 0.037%, 1.78%, 70 ms | 0.039%, 1.77%, 70 ms | 0.031%, 1.81%, 71 ms |

The last column was run with largest first. The wait comes out of the time for repair, and shows at 250 ms, so links
that lose 4% do not gather.

## Where that leaves the target

On EPYC machines, 18 alternating runs gave a median of 68% of the bare forwarder before, and 73% after. Nine more of the new code, on a
quieter host, gave 79%, where `first-working` had 68%. We suspected the load generator, which had got more threads in between. With its
threads fixed at two or four the share was the same, so the difference is the host's. The target of 75% lies inside that spread.
