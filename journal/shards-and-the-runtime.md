# Shards and Go's runtime

A shard is a loop that is busy for most of each 5 ms. Go's defaults suit that badly in three ways.
All were found under `capacity.yaml` or the same mix on clean links.

## Ps

The first version slept through Go's scheduler, on the theory that handing back the P was the safe
choice, and left `GOMAXPROCS` alone. It passed at 75% load. Then it ran on a machine on which 4,500
streams did not fit 8 cores:

| 8 shards, overloaded, three runs | Handshakes done of 2,460 | Goroutines | Memory |
| --- | --- | --- | --- |
| 8 Ps | 1,067–1,270 | 11,000–52,000 | 1.4–1.8 GB |
| 16 Ps | 2,060–2,471 | 2,300, 41,000, 2,600 | 0.7, 1.5, 0.7 GB |

A full shard never sleeps, so everything else waited for Go's 10 ms preemption, and clients that gave
up and retried added to the pile. With spare Ps the kernel shares the cores instead. `serve` now adds
half as many Ps as it has shards, and two at least: the collector's workers take a quarter of all Ps,
and should fit beside the shards. That fraction was reasoned, not tuned.

## Sleeping

`perf` then showed 6% of a one-core relay in context switches. Go's monitor thread takes the P of a
thread that is in a system call, and each success resets its back-off, so it woke 1,400 times a second.
With Ps to spare, a shard can keep its own and sleep in a raw `ppoll`. The preemption signal ends that
sleep, so it cannot hold up a collection.

| 552 streams on one core, side by side | Streams a core in six runs |
| --- | --- |
| Sleep through the scheduler | 561, 585, 576, 597, 610, 643 |
| **Raw sleep** | 564, 568, 583, 646, 661, 650 |
| Raw sleep, thread not locked | 570, 591, 586, 670, 631, 642 |

The first three runs were saturated by a noisy host, and say nothing. An idle shard, and an Engine in
a test, still sleep through the scheduler.

## Memory

With the default headroom 4,500 streams took 1,037 MB, of which 364 were live. The packet path makes
no garbage, so what the joins left behind was never collected: there was no collection in 25 s. Most
of the heap is pointer-free history, which costs nothing to mark. A headroom of 25% gave 670–735 MB,
and a shorter record of sends in the core brought that to 625. Moving history out of Go's heap would
save perhaps 60 MB more, but would put a system call into the pure core; it was not built.

## A wrong guess about overload

When ticks stretch to 20 ms, a pacer whose burst is 5 ms can send only a quarter of its rate. That
looked like the cause of the cliff at saturation, so the burst was made to follow the tick's real
length. With 736 streams on a core that carries about 750, late frames went from 0, 1.8 and 5.3% to
16, 4.0 and 25%. The pacer had been shedding load. Without it the ticks grew until the socket
overflowed, and the repairs of that made more load. The cure is not to get there: a relay takes no
new rooms while its shards are over 85% busy.

That was half right. A second look, at several loads, showed that a stretching burst helps up to saturation and
harms beyond it. Late frames in %, with `capacity`'s mix on one EPYC core that fits about 560 streams, four runs each:

| Burst | 592 streams | 702 streams |
| --- | --- | --- |
| Always 5 ms | 0.4, 4.5, 5.4, 9.3 | 19, 20, 32, 35 |
| The tick's length, up to 8 ms | 0.1, 0.1, 0.2, 1.5 | 1, 15, 20, 34 |
| Up to 12 ms (an earlier set, with 0.1 to 4.0 and 12 to 33 for the first row) | 0.1, 0.1, 0.1, 0.5 | 35, 44, 45, 58 |
| **Up to 12 ms, but 5 ms after a tick of over 25** (74000e5) | 0.1, 0.1, 0.5, 1.0 | 5, 6, 9, 19 |
| The same with 35 for 25 | 0.1, 0.1, 2.5, 3.1 | 2, 6, 7, 16 |
| Up to 12 ms, but 5 ms for a second after the socket overflows | 0.0, 0.2, 0.2, 6.9 | 2, 3, 7, 31 |

The last three are hard to tell apart. The kept one needs no state, and also gives no burst after a pause.

## Overload found two broken promises

Both were resends past the age limit, which no run at a healthy load had shown.

- The shard tells the core of packets that the relay itself loses (a full buffer, a pause, an address
  not yet proved), so that their gap is dated early enough. But a stream's last packets leave no gap:
  the core asked for them when the stream went quiet, and dated the resends from their own arrival.
  Dating those early too took up to 64,000 violations a run to none in twelve overloaded runs. That knew a resend by its RTX, and
  the audit's pion repeats plainly: such a repeat passed for a new packet, and one resend left 12 ms late. Any number that was asked for ahead now counts.
- The thread was preempted between reading the clock and the end of `sendmmsg`. Widening the core's
  margin from 4 to 14 ms looked free, but raised late frames at 15% loss from 1.64 to 2.04% in the
  simulator: the last resend is worth a lot. Instead a resend near its limit gets a system call of
  its own, which shrinks the window from a batch's 250 µs to a few. It does not close it, so such
  sends are still counted.

Saturated relays went on losing the processor inside that one call. A fixed wider margin costs everyone, so it now grows by the slowest
send of the last 2 s, up to 40 ms (f88ee1d). With three relays on one core, 4 of 6 runs had one or two resends up to 9.8 ms late before, and none of
5 after, in 13.5 million resends. Beside 0, 2 and 4 CPU hogs neither version had a violation. Late frames were level up to 2 hogs, and went from
6.2 to 6.7% to 6.4 to 7.1% with 4. The first slow call after a calm spell is still uncovered.

## The creep in the soak

In an hour's soak a plain relay's memory rose from 70 to 79 MB, most of it in the first half. A heap profile is too coarse to
show a small leak, so 16,000 people were passed through two relays in seven minutes, with a sample for every 8 KB. The plain relay's live heap differed by 0.02 MB
between the 10,600th person and the last. That left pools reaching their high-water marks, and the largest was the 8 MB of spare history pages that
each shard could keep. It is 2 MB now, and in a second hour the relay stayed at 69 to 72 MB from the fifteenth minute on.

Letting the collector's headroom [follow its cost](store-load.md) took `capacity` from 610 to 692 MB, and to 720 MB or more on slower cores. The five seconds of
joins look just like a busy store. The headroom now stays at 25% while history is a third of the heap.

## Still open

One tick in a thousand starts 5 to 20 ms late at 4,500 streams. A collection runs every 7 s or so, and marks for 35 to 50 ms on
three threads, which compete with eight shards for eight cores. That is 0.6% of the time, so it would explain it. The world
stops for under 1 ms. Running the other threads at a lower priority was not tried: heartbeats are among them.
