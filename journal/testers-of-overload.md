# A model tested the rule for an overload

The tester was a model that had not written the code. It played about 150 links in `sim`, against f56a07b1, on new seeds.

## A downlink's policer

The rule had been tried only on uplinks' policers. On a downlink, a policer's first drops passed for a crowd's hidden queue. The cap took the large picture, and it seldom came back, as a probe does not pass a small bucket.
Now a link with no queue, whose pairs of packets come at seven times what arrives, is slowed to what arrives and gets no cap. That is the estimator's 170th constant.

| Rate and bucket: kbit/s; frozen % | f56a07b1 | With the cap | Now |
| --- | --- | --- | --- |
| 800 kbit/s, 10 ms | 390; 0.1 | 99; 0.4 | 345; 0 |
| 800 kbit/s, 60 ms | 496; 0 | 176; 2.3 | 431; 0.7 |
| 1.2 Mbit/s, 200 ms | 860; 0 | 528; 0.8 | 706; 0.5 |
| 900 kbit/s, 100 ms, with jitter and 2% loss | 554; 0.1 | 204; 1.3 | 452; 0.6 |

These are 36 viewers each. In `bench`, six viewers on the second link had 484, 335 and 489 kbit/s. What is still missing goes to the cover, since such loss also passes for a download's. At 500 kbit/s with a small bucket the picture stays small.

| Design that lost | Why |
| --- | --- |
| No first cap on any link without a queue | Crowds of 25 had 21 to 44% late frames, for 8 to 24. |
| A first cap only if slowing did not help | They had 12 to 29%. |
| Loss of over half passes for a policer's too | It is better with jitter, but crowds had 3 to 4 points more. |
| No cover unless a queue was seen | It gave back the whole rate. But a policer that begins in a call then froze 8.9% for 3.6, and a fade 10.8% for 7.6. |

## What held

- **Crowds** on seven links had a half to a seventh of the late frames. A crowd of four and a school of 14 were as before.
- **Downloads** under Cubic and Reno froze 0.2 to 1.8%, for 0.7 to 6.1.
- **Whole frames** are not why a route's test failed. When 150 viewers' delay grew by 550 ms with 100 ms of jitter, after whole frames had begun, 7 had under 300 kbit/s 10 s later. So had 7 without them. That test passes on its four viewers by luck.

## In Chromium

The two relays ran in turn with one SDK, for 20 or 25 s on four cores. Two figures are the two directions.

| Cell | Runs | f56a07b1: dB; frozen % | Now |
| --- | --- | --- | --- |
| `f` | 2 | 42.1, 42.1; 0 | 41.9, 42.0; 0 |
| `a` | 1 | 39.8, 41.4; 1.1, 0.9 | 39.6, 41.4; 1.8, 0 |
| `bbr4` | 1 | 37.5; 4.1 | 33.2; 1.0 |

So the recorded figures of `a` and `f` are not reached by either relay in such short runs. In `bbr4` the picture is now small for half of the time, against 1%, and that is why its encoder seemed starved.

The lab's milder BBR is nearer the kernel's, and still harder. On that link the picture is small for 80% of the time and freezes 2.9% beside it, and 98% and 8.8% beside the earlier outline.

## Leads

- Those 7 viewers of 150.
- A near uplink that loses 45% in bursts of 12 to 20 ms keeps its large camera and freezes 13 to 14%, where f56a07b1 went small and froze 2 to 5%. That was six lessons, and it was [a bug](bugs/near-uplink-freezes-in-bursts.md). Far ones at 35 to 45% are mostly better than before.
- A viewer behind a policer who has once gone small can stay so, though the estimate is 850 kbit/s.
- A downlink that gains 12% of scattered loss and 60 ms of jitter at once freezes 11%, as it did before.
