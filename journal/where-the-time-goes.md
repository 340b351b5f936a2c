# Where the time goes at the peak

[The latest runs](peak-after-0.7.md) have their own page, and so has [a stream's second](queue-readings.md#where-a-streams-second-goes).

## The questions for many machines

`peak` needs about 500 cores, so one machine cannot say:

1. Does the line for joins, which was tried only on six relays with a slowed store, keep 40 relays with default settings from collapsing in the rush?
2. Where does the rush's time go then: computing, sending, the disk, or waiting, and for what? That decides what to speed up.
3. With succession and the store on machines of its own, does every resume come within 3 s, through the eight faults and through a zone's loss?

A run is void for timing if any load generator falls over 50 ms behind at p99, as in any `bench`. No machine is left out after a run has begun.

The first run left a smaller question, for nine relays and twelve generators: what does one relay spend at its full share, in packets, wake-ups and stolen time, and at what point does its tunnel fill?

After a zone's loss, 26 relays need more packets than these machines carry. So question 3 is also asked of 120 relays of 4 cores, where the network is not the limit and the store and the takeovers are.

Two later runs were far worse than the one before them, on hosts that took more time. Was that the hosts or the build? Only the same machines can say, so 21 relays and 37 generators play half of the rush with each build in turn.

Every run so far was void, since some generators fell behind. Their cores were half idle, so my guess is their tunnels, which carry 15,000 packets a second when the host takes half, against the 30,000 of 974 people. Do 200 generators with 370 people each keep up? And with a checker that remembers minutes, do identical and age hold?

With [one limit on intake](intake.md), cheaper waiting and [fewer packets](lulls.md), the questions are 1 and 3 again, on 40 relays and on 120.

With [cheaper reads beside successions](reads-beside-successions.md) and [hitches that close no relay](hitches.md), does the store on 120 relays still stop after a zone's loss? One machine cannot hold 120 relays with their 74,000 people. The budget allows one run, and this is the largest gap.

With [the new rules for bills](fixes-after-0.7.md), no run has had webhooks on. Is every bill of the peak right by the load generators' own clocks, do identical and age hold with a checker that forgets nothing, and where does the time go now? That takes 40 relays and 120 generators, once before the work on speed and again after it.
The tunnels leave 40 relays no slack. So do the same people pass on more and smaller relays, whose networks have a third to spare, through the eight faults and through a zone's loss?
Relays of four cores turned out to be short of CPU. So the later runs add 32 relays of six cores to the 40, and ask the same of the new rules for the line and for relief.

## The table

This is `peak` at full size, with default settings and all eight faults: 40 relays of 8 cores, and load generators of 3 or 4, on EPYC virtual machines. `tools/rig/peak` samples every machine once a second, and `tools/phases` prints most of the rows.
The columns are before [one limit on intake](intake.md), [cheaper waiting](waiting-is-free.md) and [fewer packets](lulls.md), after them, and after their testers' fixes. Each ran once, on other machines. **None has a verdict on timing,** since some generators fell behind.

| | The limit | ead1ebda | a8a5d324 | 8161347e |
| --- | --- | --- | --- | --- |
| Generators; those over 50 ms behind; the worst lag | | 200; not counted; 2.8 s | 124; 16; 9.2 s | 180; 23; 0.95 s |
| **Time that the hosts took** from relays: mean, worst | 0 | 14, 41% | 16, 52% | 12, 45% |
| **The rush,** until half of the generators have everyone in | 37.2 s | never | 43.8 s | 42.3 s |
| Until 90% have | | never | 47.1 s | 44.5 s |
| Until the last has | | never | 52.1 s | 47.6 s |
| Joins that failed; were refused | 0 | 607; 59 | 0; 0 | 0; 0 |
| A join: median, p99 | 0.2 s | 4.0, 157 s | 0.93, 16 s | 0.74, 7.5 s |
| **The faults.** A resume: median, p99, worst | 0.5 s | 0.67, 46, 144 s | 0.33, 83, 92 s | 0.36, 4.1, 17 s |
| Failed checks of resume | 0 | 3,801 | 1,574 | 603 |
| Violations of identical, budget, age and durable | 0 | 0 | 0 | 0 |
| A change: median, p99 | 10 ms | 0.70, 6.6 s | 0.17, 0.73 s | 0.15, 0.88 s |
| Late frames | 0.25% | 45% | 2.0% | 2.3% |
| **Relays, up to the 90%:** programs | | 30% | 24% | 25% |
| Kernel, which is mostly sending and the tunnel | | 32% | 29% | 30% |
| Disk | | 0.6% | 0.4% | 0.4% |
| Idle | | 23% | 31% | 34% |
| **The store's nodes:** programs, kernel, disk, idle | | 20, 21, 2, 44% | 12, 19, 5, 52% | 10, 18, 5, 57% |
| **Waiting:** each join's time in line or at the store | 10 ms | 36 s | 0.65 s | 0.56 s |
| A call to the store, at the median relay | 10 ms | 237 ms | 53 ms | 39 ms |
| Packets that the median relay sends a second, at rest | 42,000 | 54,000, and more waited | 65,000 | 65,000 |

**How the limit is counted.** People arrive over 37 s, and the last then needs 0.2 s at best. That, a resume, a change and the late frames are what the same scenario gave at 1/1,000 of its size, where nothing waits. The packets are 21 a second for each person, which is the thinned media and little else.
Where the 90% never came, the shares are up to the last join.

**The machines' own limit is packets.** A tunnel carries about 135,000 a second on a calm host, both ways together, and 85,000 when the host takes 40%. At 51 a person, the mean relay needs 102,000. Starved relays give their rooms up, so the calm ones run at their limit.

**Why the last were last:**

- **In the first column, the relays were.** I had guessed that small generators would end the collapse. They kept up, and the relays took more people than their tunnels carried, while 30,000 who waited made up to 16,000 dials a second.
- **In the second, four generators had 1,567 of the 1,574 late resumes.** Their hosts took half of their time, and the relays then [sent them three times the packets](silent-crowds.md#a-crowd-that-keeps-stalling).
- **In the third, two generators had 398 of the 603, and most of the rest are the relays' own.** Those came 3.0 to 3.6 s after one relay was killed and another paused. Both were rationing, with 2,200 and 2,700 people. The killed one's rooms were taken only in the second second, after its clients had made 4,000 dials at standbys that were rationing too.

I split the generators so only after the runs, so that is no pass.

## Every run

| Build | What was new | Stolen from relays | Joins that failed; p99 | Late frames |
| --- | --- | --- | --- | --- |
| eed31300 | The line for joins | not sampled | 2,754; 156 s | 27% |
| ff8872bd | [The store apart](store-apart.md), [succession](succession.md), [silent crowds](silent-crowds.md) | 13% | 24; 82 s | 20% |
| b272ed46 | [No herding onto calm relays](common-overload.md#herding-on-forty-machines), fewer tickets | 13% | 0; 27 s | 3.5% |
| 0c838c98 | An empty relay gets only its part; four threads for each generator | 16% | 4,761; 162 s | 41% |
| af22a371 | The store's nodes take nothing beside full networks | 19% | 1,086; 127 s | 46% |
| ead1ebda | 200 small generators, and a checker that remembers minutes | 14% | 607; 157 s | 45% |
| a8a5d324 | Intake, waiting and lulls | 16% | 0; 16 s | 2.0% |
| 8161347e | Their testers' fixes, and 180 generators | 12% | 0; 7.5 s | 2.3% |

Each ran once, on other machines, so **no change's own share is known.** Budget and durable held in all. No resend that a witness timed had left late, but of the first five runs all except the third had 8,000 to 13,000 that came too old for a witness to be asked.
The first, fourth and fifth also count 2,667, 98,300 and 9,823 violations of identical. Those that the reports list are packets that the checker no longer knew, since it remembers 10 s and tunnels held packets for longer. **Those runs do not show that the promises held.** The checker now remembers minutes of thin media, and the last three runs have no violation of either, though the first of them had collapsed as badly.

**The line alone did not end the collapse.** 45,000 people got in at 1,850 a second. Then the members' tunnels filled with their own relays' media, calls to the store timed out, and refusals brought the old loop back. My sampler had died on a device's name, so that run has only processes' times and profiles.
Those showed that telling the time was 4% of a relay's CPU, which is mended.

**Why the last were last at b272ed46:**

- **From 37 to 53 s, everyone waited for two relays.** Each had lost its rooms while starved, and so looked emptiest to all 16 neighbours, which sent it every new lesson. One reached 10,800 connections, and was too swamped to report them. Those who waited for it dialled the others, for 11,000 redirects a second.
- **The tail, to 90 s, was one generator,** which lost a quarter of its time and dropped 800 packets a second.
- **Late resumes were the generators' too.** 66 of 76 had none, with a worst of 2.7 s. Eight that fell over 1 s behind had 5,516 of the 5,518. I split them so only after the run, so that is no pass.

At af22a371 the relays were last. Their tunnels held packets for seconds from 25 s into the rush, and the line then let people in only as fast as relays had space.

### The hosts, or the build?

21 relays and 37 generators played half of the rush with each build in turn, with no fault. Relays lost 16 to 22% of their time, so this too is an overload.

| Three runs each | b272ed46 | af22a371 |
| --- | --- | --- |
| Late frames | 24, 18, 10% | 35, 10, 17% |
| A join: median | 3.3, 2.6, 2.5 s | 2.2, 1.1, 1.3 s |
| p90 | 27, 19, 13 s | 18, 9.4, 11 s |
| Joins that failed | 658, 204, 625 | 1,526, 203, 178 |
| Refused as `full` | 0 | 1,235, 2,045, 2,358 |
| A call to the store | 85, 70, 47 ms | 56, 43, 48 ms |

So it was mostly the hosts: the older build does about as badly on such machines. The newer one's joins are quicker, but it refuses 3 to 7% of the people, whom the older one put on the store's machines. I kept that, since a takeover needs the store, and running lessons come before new ones. Whether resumes gain by it was not measured.

### A zone lost

| `peak-zone`, once each | 40 relays, b272ed46 | 120 relays of 4 cores, d7cdec82 |
| --- | --- | --- |
| Joins a second before the fault | about 1,300 | about 1,900 |
| Resume: median, p90, worst | 1.7, 4.0, 61 s | 2.3, 9.1, 59 s |
| Joins that had not come by the end, 60 s after the loss | 20,037, and 166 refused | 11,406 |
| A change, p99 | 22 s | 20 s |
| Violations of identical, budget and durable | 0 | 0 |

On 120 relays the takeovers were quick: about 550 successions moved 4,600 rooms within 5 s. **Then the store was the limit, and not by its writes,** which fell from 1,300 to 350 a second.
The 20,000 people who waited made 11,000 dials a second, each of which needs a quorum read, and most ended in a redirect. That those reads are what the store was busy with is my guess, since it was not profiled. And each token's last URL is a member, so the two that were left held up to 5,800 clients each, and their relays took 2.5 cores beside the store's 2.

| With intake and cheaper waiting, once each | 120 relays, b8f73519 | 120, 55ce3d39 | 120, 46223c77 | 40 relays, 8161347e |
| --- | --- | --- | --- | --- |
| Resume: median, p90, worst | 1.7, 3.2, 36 s | 1.8, 3.5, 22 s | 2.1, 5.2, 61 s | 2.8, 4.7, 11 s |
| Failed checks of resume | 2,111 | 2,877 | 5,954 | 7,804 |
| Joins that failed; were refused | 4; 249 | 0; 276 | 11,801; 3,103 | 26; 23,958 |
| Violations of identical, budget and durable | 0 | 0 | 0 | 0 |
| Violations of age | 0 | 0 | no verdict | 0 |

The second and third had [a patch that serves the members' profiles](variants/store-member-profile.patch). In the third I ended the witnesses too early, so its 27,548 old resends were not timed.

**On 40 relays it recovers by itself:** the relays that are left carry 50,000 people and refuse the rest, and the mean round trip falls from 385 to about 110 ms within 45 s. A refusal took 11 s at the median, and 14 lessons were refused in part.

**On 120, the store stops for some seconds just after the takeovers.** One cause was [watches that resumed from long ago](resuming-a-watch.md). The third run has that mended, and its profile shows it gone, yet **it is the worst of the three.** It had older processors, so I cannot say whether the change helped or harmed.
There 1,200 reads waited at each member, which applied under 300 proposals a second from 33 to 41 s. Reads of ranges were a fifth of a member's CPU, and their locks held up the writes.

### A zone lost, with cheaper reads

9335b385 has [reads of one succession](reads-beside-successions.md) and [hitches that close no relay](hitches.md). It ran `peak-zone` once, on 120 relays and 110 generators of 4 EPYC cores, with samplers that stopped at 150 s.
**It has no verdict on timing:** the worst generator fell 192 ms behind. Two generators' tunnels were also reported silent before the run. Hosts took 7% of the relays' time, which is less than in most runs, so the gain is not surely the build's.

| | The limit | The three runs above | 9335b385 |
| --- | --- | --- | --- |
| Resume: median | 0.5 s | 1.7 to 2.1 s | 1.9 s |
| p90 | | 3.2 to 5.2 s | 3.1 s |
| Worst | | 22 to 61 s | 11 s |
| Failed checks of resume | 0 | 2,111 to 5,954 | 1,992 |
| Joins that failed | 0 | 0 to 11,801 | 0 |
| Were refused | 0 | 249 to 3,103 | 401, after 30 s at the median |
| A join: median, p90, p99 | 0.2 s | | 0.70, 29, 43 s |
| A change: median, p99 | 10 ms | | 0.15, 11 s |
| Violations of identical, budget, age and durable | 0 | 0 | 0 |
| Relays: programs, kernel, disk, idle | | | 16, 26, 0.2, 52% |
| The two members that were left, from 32 to 88 s: idle | | | 9 to 20%, and 23 to 37% |
| Each join's time in line or at the store | 10 ms | | 3.3 s |

**The store no longer stops, but it is still the limit.** The median relay's calls took 0.1 to 0.2 s throughout. Writes fell from 1,400 a second, counting the lost zone's third by estimate, to 330 to 450, and joins from 2,000 to about 700.
Meanwhile relays took up to 12,000 dials a second, and answered 4,800 with `elsewhere`. 8,000 calls a second to standbys failed, which I take to be those to the lost zone. The last people were in 40 s late.

After the measured time all 73,500 left within 8 s. Calls to the store then failed for over 15 s, at up to 3,200 a second. I had not looked at that moment in earlier runs.

### Three relays at their full share

`ZONES=3 tools/rig/rehearse-peak bin/brightrelay 3 13` gives three relays 1,900 people each, and loses one in the rush. I gave each seven cores of its own and the default shards, and shortened the waits before and after the run.
The builds ran in turn on 32 EPYC cores. **No run has a verdict on timing,** and the host's noise differed too much to compare them. Identical, budget, age and durable held in all, and no join failed.

| Build | Seconds that cores waited for the host | Generator's lag | Refused; after, at the median | Resume: median, worst | Failed checks of resume | Late frames |
| --- | --- | --- | --- | --- | --- | --- |
| 518e45d0 | 7 | 79 ms | 0 | 1.4, 2.4 s | 0 | 0.4% |
| ac4f5863 | 62 | 70 ms | 0 | 1.4, 2.3 s | 0 | 0.4% |
| ac4f5863 | 293 | 344 ms | 1,588; 1.7 s | 1.8, 3.5 s | 63 | 2.4% |
| ac4f5863 | 486 | 259 ms | 819; 1.0 s | 1.9, 3.1 s | 13 | 1.6% |
| 518e45d0 | 784 | 5.3 s | 2,081; 9.9 s | 9.6, 57 s | 4,869 | 54% |
| 518e45d0 | 1,257 | 6.6 s | 4,097; 11 s | 4.5, 29 s | 1,011 | 40% |

### The turn of the hour

`peak-turnover` ran once on the machines of 8161347e's `peak`, with webhooks on and all eight faults. Nobody's join failed, but 429 of 148,000 were refused. The new hour's joins took 33 s at p99, and up to 20,000 waited at once.
2,753 of 199,040 checks of resume failed, and the other four promises held. Webhooks fell behind: the first hour's came at up to 2,800 a second, and 396,000 had come when the sink stopped. I did not check that all came in the end.

## What stands in the way

1. **After a zone's loss, two members of four cores carry a third of the rush.** Each dial of those who wait costs a read, and half end in a redirect. A member still has no bound on its reads, so they crowd out the writes. Cells would divide both.
2. **A rationing relay's death** [is found sooner](hitches.md), but by only 0.45 s on a host that steals. Whether that brings the resumes of 3.0 to 3.6 s in time was not run on many machines.
3. **Everyone leaving at once** overloads the store for a quarter of a minute. It is not traced.
4. **A join takes 0.7 s at the median and 7 s at p99,** against 1 s. It asks for two or three tickets, and starved relays are given rooms that they then shed: about 70 a second in the rush.
5. **The generators.** Some always lose half of their time, and which cannot be told beforehand. With 410 people on 4 cores none collapsed, but 23 were over 50 ms behind, which voids a run.
6. **A refusal as `full` takes 11 to 30 s at the median in an overload,** against 3 s. On one machine [hitches alone did that](hitches.md), which is mended. The first refusals of a true overload still take up to 9 s.
