# The first working version

Commit `398a1da`, tagged `first-working`. On it, `bench first-call` exited 0 with no late frame in its `light`, `busy`
and `class` rooms, and three Chromium tabs played through a lossy link. The parts were built in parallel, so it
already has an early cluster and a tuned first repair policy.

`brightrelay sim lossy --seeds 5` at that commit, as the median and range:

| Rooms | Late frames | Other |
| --- | --- | --- |
| `wifi2_both` | 0 | 2.5% resent |
| `wifi8_down` | 0.024% (0.003 to 0.057) | 0.19% late audio |
| `wifi8_both` | 0.068% (0.014 to 0.099) | |
| `mobile15_down` | 2.33% (1.88 to 2.63) | 2.6% late audio |
| `mobile15_both` | 5.25% (4.77 to 5.56) | |
| `class` | 0.001% (0 to 0.049) | 7.5 keyframe requests a minute |

Under the yardstick, a commit a few minutes older carried 1,064 streams a core in 177 KiB each. It also paused 18
streams on clean links, and 366 in the storm; [estimator.md](estimator.md) says why.
