# A radio's heavy loss is taken for a full uplink

**State:** fixed for most fades of a link that has worked. Open for loss of over 30% from the start or for over 15 s, and for outages in quick succession.

**Found by:** [a model's test of the uplink's rules](../links-tested.md), in `sim` and `bench`, against f80b0d0b.

**How it showed:** a link with room lost half of its packets for 4 s. The camera was then small for 23% of the next 20 s, against 0.3%, at 817 kbit/s for 1,190.
At a steady 35%, a client with one encoding had 29% of its frames late, against 20%.

**Cause:** [the cap](../full-uplinks.md) takes any heavy loss for a queue that was full from the start. Sending less mends nothing on a radio, so each half second cuts again, and the cap takes 20 s to lift.
Meanwhile the large camera's resends were not asked for, even if it had no small encoding to stand in.

## The fix

A link that has lately worked has shown its delay with no queue. If packets that still have that delay are lost about as often as the rest, no queue drops them. A policer does, so a sign of one ends that knowledge.
A camera with no small encoding is always asked for its resends.

| Rule | That fade: small %; kbit/s | 25 students, tight both ways: late % on three seeds, 8 Mbit/s; 16 Mbit/s |
| --- | --- | --- |
| Before | 23; 817 | 20, 17, 33; 16, 15, 13 |
| No overload if the way down loses half as much | not run | 20, 52, 47; 26, 26, 19 |
| That, only before the first cap | not run | 20, 21, 50; 30, 18, 17 |
| **Loss with no queue, on a link that has worked** | 2.3; 1,158 | the same as before |
| That, and also if the way down loses 25% | not run | 37, 64, 62; 18, 15, 12 |

I expected loss both ways to mark a radio. But a school's link collapses both ways at once, and a late cap costs it most.
The client with one encoding now has 17% late at a steady 35%.

The price is behind a policer of 1 Mbit/s with a bucket of 50 ms, whose first drops now pass for a fade. Over 100 lessons, the picture froze 1.7% of the time, against 1.25% before and 1.15% in f80b0d0b. Without the signs of a policer it was about 2.4%.

## What stays open

At a steady 35% from the start, the SDK's camera is small for 36 to 49% of the time, against 15% in f80b0d0b, with no fewer late frames.
Six outages of 250 ms in 3 s left 8.1% of frames late, against 5.3%.
One publisher cannot tell the first from a queue that others keep full. Knowing who shares a link would.
