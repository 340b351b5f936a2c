# What the fixes after version 0.5 cost

Five scenarios of `brightrelay bench` ran three times on each build, alternately, on a quiet machine with 32 AMD EPYC cores. The new build had all the large fixes, but not the last dozen that their testers made.

| Scenario | Figure, as the range of three runs | 0.5 | With the fixes |
| --- | --- | --- | --- |
| `failover` | Median resume | 522 to 548 ms | 524 to 570 ms |
| `failover` | Longest resume | 1.42 to 2.04 s | 1.28 to 1.41 s |
| `storm` | Late frames | 0.74 to 0.99% | 0.59 to 0.85% |
| `lossy` | Streams a core | 224 to 250 | 232 to 240 |
| `own-queue` | Streams a core | 189 to 211 | 197 to 212 |
| `thin` | Streams a core | 178 to 192 | 182 to 207 |

No cost shows beyond the spread. The new build passed all 15 runs. Version 0.5 failed `lossy` once, and we did not keep which bound it missed.

These scenarios have no TURN, recorder or outage of the store. Each bug's entry has the costs there.

## After the fixes to late resends, failover and overload

Two scenarios ran again in the same way, on 46843c19. All twelve runs passed.

| Scenario | Figure | 0.5 | 46843c19 |
| --- | --- | --- | --- |
| `failover` | Median resume | 513 to 516 ms | 521 to 540 ms |
| `failover` | Longest resume | 1.41 to 1.91 s | 1.42 to 1.69 s |
| `storm` | Late frames | 0.68 to 0.73% | 0.76 to 1.08% |
| `storm` | Recovery | 867 to 879 ms | 884 to 920 ms |

So the median resume is about 15 ms later, and the storm a little worse. [The lower pace after an outage](bugs/storm-at-8-percent-loss.md) would explain the second, but was not timed alone.
Loopback has no queue, so these runs may not show [the cost of reading one](bugs/resends-leave-late.md).

On 3c7fdafd, `own-queue` and `thin` passed three runs of three. `lossy` [missed a bound in two](bugs/checks-of-lossy-miss-narrowly.md). Version 0.5 passed all nine.

## After the fixes to raft's streams and to last copies

On 2ba7787f, all twelve runs of these two passed.

| Scenario | Figure | 0.5 | 2ba7787f |
| --- | --- | --- | --- |
| `failover` | Median resume | 506 to 540 ms | 526 to 552 ms |
| `failover` | Longest resume | 1.42 to 1.64 s | 1.37 to 1.50 s |
| `storm` | Late frames | 0.81 to 0.92% | 0.81 to 1.04% |
| `storm` | Recovery | 921 to 951 ms | 885 to 955 ms |

The two took 4% more CPU at the median, and the ranges overlap. On 8feacfdb, `lossy` passed four runs of four, and 0.5 three.

On the product code of 7312fad7, `lossy` and `thin` passed three runs of three. `own-queue` failed one of three, with 1.24% against a bound of 1%, in a run that waited 106 s for its host.

## The outside tests' scripts

The model-run outside tests left 94 scripts for lost data, wrong answers and the smaller promises, all wrong on 0.5. All 94 were right in one run on a build of about the same age, three at a time on four cores.

On a6f64908, 88 scripts ran once each, seven at a time on a busy host, and 80 were right. `held-storm` was wrong, as [an open bug](bugs/newcomer-is-named-undelivered.md) describes.
The others gave no verdict: six because their load fell behind, five of those of overload, and one because its nodes did not get ready.
By the end of that run, 94 of 107 were right. Twelve gave no verdict: eight of overload, two large backups that timed out, and two others.

## The scripts on 335e89cd

Of 246 scripts, which include those of earlier releases' bugs, 212 were right, 12 were wrong and 19 gave no verdict. Three left no result. Up to ten ran at a time, and the host took up to half of the CPU.

| Wrong | What is known |
| --- | --- |
| `connection-limit-swallows-lessons` | 150 of 300 people did not get in within 20 s, and 114 in a second run beside five other jobs. Not traced. |
| `full-network-stops-the-store` | Eight rooms left sound relays. In a second run, sound stayed 0.7 s late. Not traced. |
| `udp-blocked-newcomer` | A standstill of 3.2 s, and of 6.5 s in a second run. Not traced. |
| `reordered-downlink` | It was right in a second run. |
| `held-firewall-storm`, `still-screen-resumes-late` | Pictures stopped in the first, and first frames were not shown in the second. Neither was traced or run again. |
| Six whose names begin with `known-` | They name open bugs. |

None was compared with 0.5, so any of the first six may be a regression. `held-storm` was right.
