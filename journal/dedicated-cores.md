# A setting for dedicated cores

**Problem.** A relay of a cluster admits lessons until it is 39 to 55% busy, since it keeps a third of each core for [time that others may take](short-of-cpu.md) just when a neighbour dies. On cores that nobody shares, that reserve is never used.

**Decision.** With `dedicated-cores`, a death may bring the full load of 75%, which is what [a zone's loss](zones.md#slack) may bring already. So no planned fault takes a relay past the load up to which the promises are given.

| Busy when it refuses (computed) | Default | Dedicated |
| --- | --- | --- |
| Three relays | 39% | 50%, or 48% on one core |
| Five, in no zones | 46% | 60% |
| Seventeen or more, in no zones | 55% | 71% |
| Many, in three zones | 50% | 50% |

**So it saves a large cluster in three zones nothing,** and the aim of three quarters of its cores is missed. That needs 67% before the loss, which is all of each survivor's time after it.
Planning for 82.5%, the most that lessons which have begun may bring, would save 9%. It was not tried, since the runs below show little to spare at 75%.

## Runs

`tools/rig/lose-zone` with three relays of one core, on a virtual EPYC machine of 32 cores. Three rigs ran side by side, two with the setting and one without, three times. Its sampler was stopped after 52 s, which changes no load.

| The host kept the machine waiting | Setting | People admitted | Worst resume, s | Late frames, % |
| --- | --- | --- | --- | --- |
| 9 s, beside 1,481 s of work | Off | 380 | 0.86 | 0.32 |
| | On | 462, 474 | 0.93, 1.81 | 0.26, 0.97 |
| 472 s, beside 1,490 | Off | 336 | 1.81 | 0.87 |
| | On | 396, 402 | **3.17**, 2.25 | 3.6, 1.6 |
| 807 s, beside 1,378 | Off | 294 | 1.34 | 1.3 |
| | On | 350, 348 | **3.26**, 2.42 | 3.7, 3.0 |

It admits 1.18 to 1.25 times as many. Only the first round had cores like dedicated ones, and both of its runs passed. **That is two runs, and no physical machine was tried.**
The other rounds show why it is off: on shared cores, two runs of four broke the promise of a resume in 3 s, while the default held beside them.
