# Where the time goes at the peak

## The questions for many machines

`peak` needs about 500 cores, so one machine cannot say:

1. Does the line for joins, which was tried only on six relays with a slowed store, keep 40 relays with default settings from collapsing in the rush?
2. Where does the rush's time go then: computing, sending, the disk, or waiting, and for what? That decides what to speed up.
3. With succession and the store on machines of its own, does every resume come within 3 s, through the eight faults and through a zone's loss?

A run is void for timing if any load generator falls over 50 ms behind at p99, as in any `bench`. No machine is left out after a run has begun.

The first run left a smaller question, for nine relays and twelve generators: what does one relay spend at its full share, in packets, wake-ups and stolen time, and at what point does its tunnel fill?

After a zone's loss, 26 relays need more packets than these machines carry. So question 3 is also asked of 120 relays of 4 cores, where the network is not the limit and the store and the takeovers are.

Two later runs were far worse than the one before them, on hosts that took more time. Was that the hosts or the build? Only the same machines can say, so 21 relays and 37 generators play half of the rush with each build in turn.

## The table

This is `peak` at full size, with default settings and all eight faults: 40 relays of 8 cores and 76 load generators of 6, on EPYC virtual machines. `tools/rig/peak` samples every machine once a second, and `tools/phases` prints most of the rows.
The two columns are the best run and the latest, on different machines. **Neither has a verdict,** since some generators fell over 10 s behind.

| | The limit | b272ed46 | af22a371 |
| --- | --- | --- | --- |
| **Time that the hosts took:** relays' mean, worst; generators' mean, worst | 0 | 13, 34%; 12, 48% | 19, 48%; 20, 63% |
| **The rush,** until half of the generators have everyone in | 37.2 s | 52.9 s | never |
| Until 90% have | | 53.7 s | never |
| Until the last has | | 90.0 s | never: 1,086 joins failed, and 50 were refused |
| A join: median, p99 | 0.2 s | 0.76, 27 s | 2.5, 127 s |
| **The faults.** A resume: median, p99 | 0.5 s | 0.92, 113 s | 0.76, 61 s |
| A change: median, p99 | 10 ms | 0.09, 0.78 s | 0.54, 4.0 s |
| Late frames | 0.25% | 3.5% | 46% |
| **Relays, up to the 90%:** programs | | 25% | 32% |
| Kernel, which is mostly sending and the tunnel | | 29% | 29% |
| Disk | | 0.4% | 0.5% |
| Idle | | 32% | 20% |
| **The store's nodes:** programs, kernel, disk, idle | | 16, 20, 4, 51% | 14, 18, 2, 37% |
| **Waiting:** each join's time in line or at the store | 10 ms | 1.45 s | 16.5 s |
| A call to the store, at the median relay | 10 ms | 45 ms | 180 ms |
| Packets that the cluster sends a second, at rest | 1.55 million | 2.6 million | about 2.0 million, which is all that it could |

**How the limit is counted.** People arrive over 37 s, and the last then needs 0.2 s at best. That, a resume, a change and the late frames are what the same scenario gave at 1/1,000 of its size, where nothing waits. The packets are 21 a second for each person, which is the thinned media and little else.
Where the 90% never came, the shares are up to the last join.

**The machines' own limit is packets.** A tunnel is one thread, and carries about 88,000 packets a second outward on a calm host. A relay whose host takes half of its time sends about 15,000 and is then starved. At 30 packets a person, the peak needs 62,000 from each of 37 relays, and more in the rush.
So 37 calm machines have 40% to spare, and six starved ones use that up. Nearly all of the difference between the columns is which side of that line the machines were on.

**Why the last were last,** in the first column:

- **From 37 to 53 s, everyone waited for two relays.** Each had lost its rooms while starved, and so looked emptiest to all 16 neighbours, which sent it every new lesson. One reached 10,800 connections, and was too swamped to report them. Those who waited for it dialled the others, for 11,000 redirects a second.
- **The tail, to 90 s, was one generator,** which lost a quarter of its time and dropped 800 packets a second.
- **Late resumes were the generators' too.** 66 of 76 had none, with a worst of 2.7 s. Eight that fell over 1 s behind had 5,516 of the 5,518. I split them so only after the run, so that is no pass.

In the second column the relays were last. Their tunnels held packets for seconds from 25 s into the rush, and the line then let people in only as fast as relays had space.

## Every run

| Build | What was new | Stolen from relays | Joins that failed; p99 | Late frames |
| --- | --- | --- | --- | --- |
| eed31300 | The line for joins | not sampled | 2,754; 156 s | 27% |
| ff8872bd | [The store apart](store-apart.md), [succession](succession.md), [silent crowds](silent-crowds.md) | 13% | 24; 82 s | 20% |
| b272ed46 | [No herding onto calm relays](common-overload.md#herding-on-forty-machines), fewer tickets | 13% | 0; 27 s | 3.5% |
| 0c838c98 | An empty relay gets only its part; four threads for each generator | 16% | 4,761; 162 s | 41% |
| af22a371 | The store's nodes take nothing beside full networks | 19% | 1,086; 127 s | 46% |

Each ran once, on other machines, so **no change's own share is known.** Budget and durable held in all. No resend that a witness timed had left late, but all runs except the third had 8,000 to 13,000 that came too old for a witness to be asked.
The first and the last two also count 2,667, 98,300 and 9,823 violations of identical. Those that the reports list are packets that the checker no longer knew, since it remembers 10 s and tunnels held packets for longer. It does not count the two kinds apart, so **those runs do not show that the promise held.**

**The line alone did not end the collapse.** 45,000 people got in at 1,850 a second. Then the members' tunnels filled with their own relays' media, calls to the store timed out, and refusals brought the old loop back. My sampler had died on a device's name, so that run has only processes' times and profiles.
Those showed that telling the time was 4% of a relay's CPU, which is mended.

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

## What stands in the way

1. **A waiting client still dials about once in 2 s, and each dial reads the store.** A redirect needs no quorum: a node could repeat the last one that it gave for that room. And a member's node should send a dial on without holding it.
2. **Nothing limits how fast a relay takes new people.** Admission goes by streams, and a relay learns its network only by filling it. From then on the relays withhold 100,000 repeats a second, and 10,000 to 20,000 mirror calls a second fail. It should start fewer handshakes as soon as its round trips rise.
3. **A person at rest costs 30 packets down and 26 up,** where the media is 20 and 10. Signs of life and probes are the rest. Real media hides both, so only this test would gain.
4. **The generators.** One that loses a third of its time falls behind for good, and voids the run. With 617 people on 4 cores the worst lag was 1.5 s, against over 10 s with 974 on 6.
5. **A refusal as `full` takes up to a minute in an overload,** against 3 s.
