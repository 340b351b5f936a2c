# Meeting a shortage of CPU in place

**Problem.** A relay that paused one video reported the same thing as one that could not run, and its standbys drained it. In the simulator, 100 ms of shedding took a half-full relay from 744 streams to none.
Three relays that were each stopped for 60 ms of every 100 passed one room round 19 times in 40 s, though staying was harmless. Three one-core relays that were killed in turn moved each lesson
6.7 times, and 165 of 268 lessons lost a picture for over 3 s.

I expected the deaths to start that. Each was survived, with resumes of 1.2 s at worst. It began when the dead relay *returned*: every room connected a standby at once, a survivor paused a video
or looked dead, its rooms saturated the other, and that one gave them back. A move costs keyframes and two new standby sessions for each person, so relief by moving adds load where there is none to spare.

All runs are on 8-core AMD EPYC virtual machines, whose cores changed speed by up to 1.7 times between runs. Compare counts of moves, and not loads.

## Three conditions, where there was one

| Condition | How it is known | Answer |
| --- | --- | --- |
| Short for its own load | It pauses videos. | It keeps its rooms. After 5 s it offers one a second, by the path that already relieved a crowded shard. |
| Starved by something else | A shard is 350 ms behind, and the process gets under half of its cores. | It is drained, since the 3 s promise is running. |
| Saturated | Its shards are past 75% or shed, or the process uses 85% of its cores. | Its peers allow it 750 ms of silence. |

I did not have a shedding relay report how many streams it had paused, and its standbys take that many. Sixteen standbys would each act on the same figure, and it lags by the shedder's own wait. One named room a second cannot overshoot.
The price is slowness: a relay that must lose 300 pairs takes five minutes, and pauses videos meanwhile. One bound on all moves was simulated earlier. It delayed real failovers in 4 runs of 29, and did not help here.

## Who is better off

A standby used to qualify by not being overloaded. But an empty relay has no ticks to be late with, so under a common throttle it always looked well. The planner's own 25 ms tick runs at any load, and now gives
the share of time for which the process stood still.

| The throttled room, in two Chromium pages | Moves in 40 s |
| --- | --- |
| Before | 19 |
| The standby must keep time | 1, which I infer came as the throttle ended: the owner's report outlasts the standby's measure |
| **And must have done so for 3 s** | 0, at 1,505 kbit/s and 30 frames a second |

A relay that was starved itself in the last minute may only seem well for being empty. Barring it outright once froze pictures when nodes were starved in turn. So it may still relieve an owner that stands still half of the time.

## A saturated relay must not look dead

With those rules alone, the three relays killed in turn moved each lesson twice, once away and once back, and no picture stopped for 3 s. But an upgrade of an overfull cluster still had a live relay found dead.
To study that, I switched admission off and put 400 pairs on three cores, so that a death left the others at 100% or more. The figure is the longest silence that a peer saw from a live relay.

| | Runs | Longest silence of each, ms | Runs with a false death |
| --- | --- | --- | --- |
| Neither change | 9 | 348, 473, 391, 242, 407, 562, 351, 481, 765 | 4 |
| Pings are answered from a snapshot, without the planner's lock | 3 | 503, 289, 430 | 1 |
| Standbys change only as fast as the core has time to spare | 3 | 311, 366, 286 | 0 |
| Both | 3 | 440, 379, 274 | 1 |
| That pacing, and a longer grace while the process uses 85% of its cores | 6 | 209, 412, 365, 420, 221, 634 | 1 |
| **The same, and also while its shards are past 75% or shed** | 5 | 321, 378, 402, 520, 2,071 | 1, for two rooms |

The snapshot was my wrong guess. I had seen one wait of 203 ms for that lock, but the wait is in Go's run queue, behind hundreds of goroutines that share the tenth of a core which a shard leaves. I took it out again.
Pacing shortens the queue: seconds with a silence over 250 ms fell from 6 to 11 a run to 1 to 4. It does not get under the 300 ms that mean death, hence the grace. The first six runs had 900 ms, and the last five 750. I widened its trigger on the guess that, in the one run that failed, the store's process and stolen time had kept the relay's own CPU time under 85%.
A real death of a saturated relay is noticed 450 ms later. That relay is past the load up to which the promises are given.

Not built: a core set aside for signalling, which a one-core relay does not have and which costs a relay of eight an eighth. And a heartbeat thread at the shards' priority, which would still need a P from the same queue.

## The return of a dead relay

On a fast host the three relays admitted all 300 pairs, and the two survivors of a death ran at 75%. They carried that. But when the dead relay returned, both paused videos, and 91 lessons lost a picture for over 3 s.
The pacing had missed most of the rooms. A relay of three keeps a dead standby in its records, having no other, so those rooms needed no change of standby and all reconnected at once.
A relay without time to spare now drops that standby, and adds it again at its own pace. In two runs at the same load no picture stopped, and each lesson moved twice on average.

Five more runs, on hosts whose cores were slower or changed speed, all missed. Two admitted only 189 and 198 pairs, where 200 are wanted. In three the survivors passed their limit and paused videos, in 82, 167 and 249 lessons.
None passed rooms round, and no sound stopped. The last showed one more cause. A relay that had shed for 5 s was passed over as a standby for a minute, so all 107 rooms of the next dead relay went to the one other.
Only starvation and being unreachable now have that effect. Two runs after that change missed too, with 34 and 300 lessons. In the second, the cores slowed by up to 1.6 times after all 300 pairs were in.
The slack covers a death or a slow spell, and not both. Keeping both in reserve is what had refused two classes in three on idle relays.
That conclusion was [only part of it](short-of-cpu.md): the survivors were also wasting their time.

## Five relays and two deaths

Eight cores cannot generate the load for five relays, so the relays ran with software AES (`GODEBUG=cpu.aes=off`) and 200 pairs. One run each, and the host's speed set the load.

| | Busy before each death | Moves | Lessons with a picture out for 3 s | Late frames of unmoved lessons, 5 to 15 s after each death |
| --- | --- | --- | --- | --- |
| bcdecc3 | 37 to 65%; 59 to 73% | 1,027 | 200 | 0.5%; 37% |
| Shedding in place | 41 to 47%; 57 to 70% | 163 | 39 | 0.5%; 4.9% |
| With the grace | 52 to 62%; 59 to 73% | 155 | 32 | 1.0%; 1.2% |
| With the paced return too, on a slow host | 70 to 86% before the first | 184 | 173 | 21%; 24% |

Rooms are no longer passed round. But admission aims at 60% for five relays, and where the host slowed down afterwards, the survivors paused videos and other lessons did notice.
