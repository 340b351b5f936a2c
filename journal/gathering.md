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

## Pairs again, and why their runs are still not held

Across a veth pair, sending is 31% of a relay's time, and nearly all of that is by the message. So holding was tried for pairs once more.
Messages were counted in `sim`, on 160 streams of `capacity`'s mix, with three seeds of 30 s. The links carry twice the media's rate.

| | Messages a stream-second: all, pairs | A pair's median delay, ms | Late frames, % |
| --- | --- | --- | --- |
| Before | 116.5, 140 | 48 | 0.028 |
| **Audio goes between two runs, to end the first** | 113.4, 140 | 48 | 0.034 |
| That, and a run may overdraw the pacer by 10 ms | 112.2, 140 | 48 | 0.025 |
| Audio between runs, and a frame's second run waits one tick if its first has just left | 108.9, 131 | 49 | 0.021 |
| Runs of up to 15 ms wait, and may overdraw | 99.6, 96 | 56 | 0.038 |
| That, with audio between runs | 96.3, 96 | 56 | 0.020 |
| That, and new audio takes a waiting run along (a588bb1) | 95.4, 93 | 54 | 0.023 |
| Whole frames wait up to 25 ms, with audio between runs | 97.6, 98 | 58 | 0.023 |
| Runs of up to 20 ms wait, and audio waits 5 ms for one | 91.9, 86 | 56 | 0.024 |

Whole frames are worse than runs: they wait longer, and are still two messages.

a588bb1 sent 15% fewer messages in a real relay, and cut its time in `sendmmsg` by 11%. That was 1.03 times the streams a core, in one run with both relays on one core.
**Real Chromium then showed a clean pair's frames 11 ms later,** from capture to screen: 121 ms (113 to 134) against 110 (105 to 116), in both directions of
`tools/viewer`'s cell `f` on three seeds. A tenth of the delay is too much for 3%, so fd154fb took the hold out again.
That build then gave 102 ms in `f`, 166 in `e` and 272 in `a`, where the one before any hold had 110, 162 and 282. It did not run in turn with them, so 8 ms is within the host's drift.
We had expected about the simulator's 6 ms. Our guess is that the browser's buffer adds to it, since frames end less evenly.

Two parts cost no delay, and stayed. Audio ends a run, and a packet that only lengthens a waiting run no longer wakes its viewers' send loops.
Neither is large enough to time by itself: 3% fewer messages is about 1% of a relay.

The hold also lowered the fairness of a thinned `crowd` to 0.89 on one seed of 20, where the worst had been 0.92. With no hold in a connection's first 3 s, the worst was 0.92 again.

## Fast links

The wait costs only as long as a run takes on the viewer's link. So a link whose pairs of packets arrive at 16 Mbit/s is paced at that rate, and a frame's run leaves in one tick.
In Chromium on 30 Mbit/s, the picture's median delay was 105 ms against 129, in one run of 15 s each. An earlier trial had gained 18 ms in three runs. `sim` shows no gain, so it is in the browser's buffer.

Pairs pass a policer or a tiny buffer as fast. Comparing the loss of bursts with that of single packets left 1 to 2% of resends there, so any loss in a burst now ends it for 30 s. A lossy radio therefore never gets it.
It starts after a call's first 10 s, in which a crowd is found. That also keeps it out of the test of a route that grows by 550 ms, which failed with it on its one seed. On 48 such viewers it cost 4 to 6% of the rate, and on 150 [as many failed without it](testers-of-overload.md#what-held).
