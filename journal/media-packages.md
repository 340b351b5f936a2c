# Splitting the media core

## Problem

The core was one package of 38 files. `downlink` had 24 fields and 47 methods in 13 files. Its wake-up time was written from six of them, and the
estimate from three. Small files hid large types, and nothing but care kept a heuristic from touching a promise.

## What was chosen

One package for each kind of state, with the send loop alone in `media`. The hard part was the cycle between a report, the packet that it speaks of, and the stream
that may then have to stop.

| Option | Verdict |
| --- | --- |
| A ledger that is generic over the subscription's type | It hands out its entries, so the caller could still write them. |
| An index in place of the pointer | Smaller entries, but an index can be reused while a report on its last owner is on the way. |
| **Three small interfaces that the subscription implements** | One indirect call for each reported packet. The ledger's entry stayed at 32 bytes once its flags were packed. |

`repair` no longer wakes the downlink. It says when it is next due, and the send loop asks after anything that may have changed that.

## How we knew that nothing changed

The old and the new binary gave the same report, counters and JSON for the 23 built-in scenarios that `sim` then played, all but `peak` and `soak`. They also gave the same
plots for 1,500 random hostile scenarios. The first try differed in one of ten of those: a wish for a keyframe no longer woke the uplink one tick later, which had looked needless.

## What it costs

`BenchmarkClasses` times the core alone, with 600 video streams. On a busy machine, runs in turn differed by a factor of two. So the old and the new ran at once on one core, and we compared their CPU times.
Two copies of the old agreed within 2% that way. The split takes 2 to 9% more in pairs and 1 to 6% more in classes of six, of about 900 and 250 ns a packet. A relay spends several microseconds on each.

No one place has that cost. A profile blamed reading a packet's record just after storing it, and the record is now stored last, but storing it first again measured the same. Nor did it help to
pack the estimator's hot fields together, to test for a packet's bytes without touching its page, or to keep the wake-up within a subscription's first cache line. Those were left out.

## The test switch

`Core.Without` let two tests take a mechanism out, and was read for every packet. Faking either from outside needs forged reports, and would test the forgery. A build tag needs a second
run of the tests. The tests now compile the simulator with one line replaced, through `go run -overlay`, for about a second each. They fail if the line is gone. Any mechanism can be tested so.
