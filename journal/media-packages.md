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

The first try also spent about 5% of the core's time in pairs on reading a packet's record just after storing it. The old code had sent the packet in between, which hid the wait for memory.

## The test switch

`Core.Without` let two tests take a mechanism out, and was read for every packet. Faking either from outside needs forged reports, and would test the forgery. A build tag needs a second
run of the tests. The tests now compile the simulator with one line replaced, through `go run -overlay`, for about a second each. They fail if the line is gone. Any mechanism can be tested so.
