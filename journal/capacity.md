# Learning a relay's capacity

**Problem.** Every relay admitted 4,500 streams, whatever its cores. On one core, `overload` let in 1,338 streams, and 87% of the
running lessons' frames and 69% of their audio were late.

All figures are from AMD EPYC virtual machines. One was quiet. The other was busy with other work, and is meant unless said otherwise.

## What a stream costs

| On one core | 2 | 20 | 100 | 400 | 56 | 560 |
| --- | --- | --- | --- | --- | --- | --- |
| Streams in | pairs | pairs | pairs | pairs | a class | classes of eight |
| Cores used | 0.06 | 0.12 | 0.32 | 0.95 | 0.11 | 0.74 |

Taking a stream in costs about as much as sending one, so a room of *n* costs *n*². The cost is also concave: a few streams seem ten
times too dear, and at 0.95 no frame was late yet. I measure the threads' CPU time and not their time awake, which handshakes and starvation inflate.

The estimate is what is carried, plus the free time over a price. It is right at the limit whatever the price, which matters only for a crowd that is admitted
faster than it is measured.

## The core's speed is the hard part

I expected the crowd to be. But the same 332 streams took 0.59 of a core, and seconds earlier more than all of it. A loop of system calls
on an idle core ran at 185, 135 or 120 thousand a second by turns, presumably with the host's use of the core's other thread.

| Rule | Streams in `overload` | Running pairs' late frames |
| --- | --- | --- |
| Fill to 80% by the last half second | 310 | 7.7% |
| The same, but near the limit the estimate rises only slowly | 231 (a run of 20 s; the bound is 250) | 0 |
| Fill to 85%, and the price falls only slowly | 384, 303, 335 | 61, 17, 24% |
| Price at the worst seen, from a slow core's, and at most 1.75 times the present | 285, 280, 288, 275 | 0, 0, 1.3%, 0 |
| **The same, and near the limit even a moment's price is remembered** | 230, 254 | 0, 0 |
| The kept rule on the quiet machine, six runs | 271 each | 0 in each |

The first three admit by the speed of the moment, and a fast moment is followed by a slow one. Starting from a slow core's price is the only rule that
is safe before a slow spell has been seen. It would waste a fast relay, so the reserve is for one core's slowing and not for all, and fades over ten minutes.
Its price is that a quiet core runs `overload` at 0.64. In the last row but one the core carried 251 and 294 streams in all, and the first run missed the bound.

Remembering a moment's price keeps a full relay from letting one more pair in at each lull. Those pairs had waited up to 14 s, and their frames counted as late.

Two mistakes turned away the last of seven classes, which fitted. Awaited classes were priced as pairs, and the first joins' cost over a few streams lowered the estimate by a fifth.

**Not built:** subtracting other processes' use of the cores. It would refuse lessons whenever a load generator or a neighbour with a lower weight shares them.
Three relays that each take three shared cores for their own therefore admit too much, and only pausing videos stands behind that.

## One limit, and a price at any load

That rule refused 24 of 36 classes on three one-core relays that were 23% busy. Four things added up. Nothing was learnt below 40% busy, which such a relay never reached. The reserve for a slow core was taken
first, and the third for a dead neighbour from what was left. Free time was counted as pairs and a class as 56 streams, so that third was 1.75 times too large. And the manual said 75% where admission filled to 85%.

A measure now bounds the price from both sides at any load: streams cost at most all of the time, and at least what a tenth of a core of overhead cannot explain. The remembered price moves only as far as those bounds push it.

| Rule | Classes admitted of 36 | `overload` on one core |
| --- | --- | --- |
| Before | 12, at 14 to 23% busy | 271 streams, passed |
| 75%, a price at any load, free time in the running mix, and no reserve for a slow spell | 29, at 43 to 50% | 318 streams with 19% of the running pairs' frames late; 280 and passed |
| **The same, with the old rule as a second bound on new lessons** | 24, 33, 32, 32, at 40 to 50% | 271, 262, 262, 273, 273, which passed, and 217 on a slow core |

I had thought that the quarter above 75% would cover a slow spell. It did not. The slack for a death does, so a relay now keeps the larger of the two reserves and not their sum. I changed the first three
things together, and do not know each one's share.

Stolen time used to count as spare, because Linux leaves it out of a thread's CPU clock. A shard now counts its time awake less its waits in the run queue, from `/proc/thread-self/schedstat`. The steal column of `/proc/stat` would
have been simpler, but is for whole processors and misses interrupts. I tested this with a shard that blocks at work, and not under a throttling hypervisor.

Tutors who wait alone still count for their whole class, since their students cannot be refused later. Counting only those present would admit any number of lessons that start on the hour.
Nine such tutors closed three cores to classes, and now leave space for nine. Fifteen still close them, since empty rooms teach no price.

The reserve for a slow spell and the shedder below were later [replaced](short-of-cpu.md).

## Pausing videos

With admission off, 812 streams were put on one core, of which 252 were older lessons':

| | Older lessons' late frames | Newer ones' | Late audio |
| --- | --- | --- | --- |
| No pausing | 11 to 15% | 25% | 0.54% |
| Pausing | 0 | 48% | 0.025% |

In slow spells the older lessons lost up to 37% of their video too, and their audio stayed under 0.02%. A paused video saves less than I guessed,
because a publisher that does not adapt goes on sending it.

Ticks of 10, 16 and 24 ms as the threshold could not be told apart in three runs each: the core's speed decided. None harmed the running audio, so I took 15 ms
and more patience, since a needless pause costs more than a late tick. The first version brought videos back only after a second with no busy window, and kept them
paused for seconds at 65% busy. It now goes by the mean. The shard keeps an allowance and not a list of rooms, so that the cluster stops draining it as soon as enough rooms have left.

## Shards and takeovers

Standby rooms were spread evenly among themselves. But only one neighbour's become active, and two owners that open rooms in turn would each get
their own shard. They are now spread among those that wait for the same relays. I found this by reasoning, and a test shows it.

## Left

- One core admits about 850 to 1,100 of `rush`'s thin streams, where the old relay took all 3,000 by running saturated. Their cost is mostly a visit to each person
  in each tick, which shrinks as ticks stretch. Skipping idle people would raise that honestly.
- `capacity` needs 435 streams of pairs on each of eight cores, which is beyond 85% of an EPYC's. At that limit eight such cores admitted 2,816 streams and refused 924 people, at 6.4 cores used and 0.04% late.
  On 32 cores shared with the load generator it was all admitted in three runs of four. In the fourth the host was short of processors.
- One dear moment near the limit is remembered for minutes. A rush in a slow spell once left a core at 218 streams and 54% busy.
- Under a quota of one core, on three, the process was throttled in 160 of 520 periods. The running pairs had 0.01% late frames, and the class 1.1% of its tutor's, against a bound of 1%.
