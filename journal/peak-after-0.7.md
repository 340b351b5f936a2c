# The peak after 0.7

These runs answer [the last two questions](where-the-time-goes.md#the-questions-for-many-machines), with webhooks on and default settings. That page says how the limits are counted.
The machines are virtual EPYC ones, whose traffic passes through a tunnel that uses their own cores. Processors and hosts differ between runs, and each ran once.

## Before the work on speed

| | The limit | `peak`, 40 relays of 8 cores | `peak`, 90 relays of 4 | `peak-zone`, those 90 |
| --- | --- | --- | --- | --- |
| Build | | a25afd67 | 248c96c2 | 248c96c2 |
| Generators; those over 50 ms behind; the worst lag | | 120; 4; 5.8 s | 124; 6; 1.6 s | 124; 5; 0.6 s |
| Time that the hosts took from relays: mean, worst | 0 | 4, 22% | 9, 50% | 6, 28% |
| **The rush,** until half of the generators have everyone in or refused | 37.2 s | 52.5 s | 54.9 s | never |
| Until 90% have | | 54.0 s | 56.3 s | never |
| Until the last has | | 110 s | 60.9 s | never |
| Joins that failed; were refused | 0 | 0; 1,425 | 0; 25 | 3,878; 2,491 |
| A join: median, p90, p99 | 0.2 s | 0.52, 2.1, 17 s | 0.69, 9.6, 26 s | 0.59, 35, 51 s |
| A resume: median, p99, worst | 0.5 s | 0.37, 7.3, 76 s | 0.32, 6.8, 11 s | 1.8, 7.3, 19 s |
| Failed checks of resume; those at generators that kept up | 0 | 846; 36 | 194; 2 | 3,238; 3,075 |
| Violations of identical, budget, age and durable | 0 | 0 | 0 | 0 |
| A change: median, p99 | 10 ms | 0.12, 0.54 s | 0.11, 1.0 s | 0.22, 16 s |
| Late frames | 0.25% | 4.7% | 0.46% | 20% |
| Rooms moved | | 14,756 | 6,980 | 7,466 |
| **Relays, up to the 90%:** programs, kernel, disk, idle | | 29, 30, 0.3, 37% | 26, 38, 0.2, 27% | 18, 27, 0.1, 49% |
| **The store's nodes,** of 8 cores: the same | | 12, 17, 4, 61% | 15, 20, 5, 58% | 13, 15, 2, 68% |
| **Waiting:** each join's time in line or at the store | 10 ms | 0.76 s | 0.49 s | 2.6 s |
| A call to the store, at the median relay | 10 ms | 31 ms | 32 ms | 35 ms |

**Why the last were last:**

- **On 40 relays the tunnels were full.** At rest the relays send and receive 4.1 million packets a second, of which 2.2 million are media. That is 112,000 for the mean relay, where the tunnel's one thread carries about 125,000.
  It then held one pair of machines' packets for 0.6 to 1.5 s now and then, and about 9,000 rooms moved for a `complaint`. Relays that returned stayed nearly empty. The very last was a generator that lost 63% of its time.
- **On 90 relays the cores were full, which I had not expected.** I chose four cores because the people were halved. But the tunnel took 1.4 of them and the relay 1.4, so a quarter of the relays called themselves overloaded throughout.
  The slow joins were not in line: about 10,000 people at a time were between redirects, and asked for 7,600 tickets a second.
- **After the zone's loss the store was not the limit,** as it had been with members of four cores. It took 400 writes a second while people made 11,000 dials and asked for 12,000 tickets.

For the second cluster I started 128 generators, loaded each for 8 s, and left out the four whose hosts took the most, before the run. That did not help: six others fell behind.

## After it

The changes are [the line](here-or-not-now.md), [relief](relief.md), [the store's reads](what-the-store-is-asked.md), [fewer probes](lulls.md) and [cheaper joins](join-cost.md). They ran together, on other hosts each time, so **these runs show no change's own gain.** Those pages have that, from one machine.
The larger cluster is the same 40 relays and 32 more of six cores. All runs have 120 generators, and no machine was left out. **None has a verdict on timing,** since some generators fell over 50 ms behind.

| | The limit | `peak`, 40 relays | Again | `peak`, 72 relays | `peak-zone`, 72 | Again |
| --- | --- | --- | --- | --- | --- | --- |
| Build | | 460fd661 | 6cd921a6 | 6cd921a6 | 460fd661 | 6cd921a6 |
| Generators over 50 ms behind; the worst lag | | 3; 0.10 s | 11; 6.1 s | 8; over 10 s | 2; 0.06 s | 13; 3.4 s |
| Time that the hosts took from relays: mean, worst | 0 | 5, 31% | 14, 45% | 11, 49% | 4, 15% | 10, 46% |
| **The rush,** until half of the generators have everyone in | 37.2 s | 38.8 s | 39.9 s | 37.3 s | 63.4 s | 63.4 s |
| Until 90% have | | 40.4 s | 40.8 s | 37.7 s | 65.6 s | 64.9 s |
| Until the last has | | 44.8 s | 42.5 s | 38.0 s | 67.1 s | 67.0 s |
| Joins that failed; were refused | 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| A join: median, p90, p99 | 0.2 s | 0.45, 1.3, 3.5 s | 0.75, 2.7, 6.2 s | 0.39, 0.70, 1.5 s | 0.45, 1.9, 5.0 s | 0.55, 2.3, 6.2 s |
| A resume: median, p99, worst | 0.5 s | 0.31, 1.5, 4.4 s | 0.34, 20, 31 s | 0.73, 59, 64 s | 1.5, 3.8, 9.2 s | 1.4, 10, 15 s |
| Failed checks of resume; those at generators that kept up | 0 | 1; 0 | 1,616; 2 | 1,168; 0 | 636; 627 | 2,150; 1,648 |
| Violations of identical, budget, age and durable | 0 | 0 | 0 | 0 | 0 | 0 |
| A change: median, p99 | 10 ms | 0.065, 0.48 s | 0.072, 0.64 s | 0.033, 0.22 s | 0.045, 6.8 s | 0.062, 13 s |
| Late frames | 0.25% | 0.98% | 1.2% | 0.43% | 1.4% | 1.7% |
| Rooms moved | | 11,237 | 13,717 | 4,927 | 8,022 | 10,416 |
| **Relays, up to the 90%:** programs, kernel, disk, idle | | 24, 28, 0.4, 42% | 24, 28, 0.4, 34% | 15, 23, 0.2, 50% | 12, 17, 0.2, 67% | 11, 16, 0.2, 62% |
| **The store's nodes:** the same | | 13, 18, 5, 59% | 12, 17, 5, 60% | 12, 18, 5, 60% | 10, 13, 3, 72% | 9, 13, 3, 73% |
| **Waiting:** each join's time in line or at the store | 10 ms | 0.21 s | 0.52 s | 0.07 s | 0.38 s | 0.57 s |
| A call to the store, at the median relay | 10 ms | 20 ms | 30 ms | 11 ms | 11 ms | 12 ms |

In `peak-zone` the first people come 25 s before the rush, so its limit is 61 s. 460fd661 had [our own DTLS client](dtls.md#a-client-of-our-own), which was then taken out. The mends of the changes' testers came after all of these runs.

**The later runs are worse than the earlier ones, and their hosts took two to three times as much.** I take that for the cause, but the two builds never ran on the same machines.

**Why the last were last:**

- **Joins slow down as the tunnels fill.** In the first run the median join was 0.22 s while relays handled under 60,000 packets a second, and 1.0 s at 115,000. The slow ones were spread over all relays.
- **With 72 relays the rush ended 0.8 s after its limit.** Without the eight generators that fell behind, 0.09% of frames were late and the worst resume took 2.4 s. I split them so only after the run, so that is no pass.
- **A stalled generator looks like a failed cluster.** One that fell over 10 s behind, and whose sockets dropped packets, has 1,138 of that run's 1,168 late resumes.
- **After a zone's loss, the takeovers have a tail.** In the first such run 4,900 came within 2 s and 800 more by 4.5 s, though relays were two thirds idle. Those who dialled in the seconds around the loss took 10 s at p99.

## The bills

`tools/billcheck` compares each person's visits with the times that their generator kept. Six runs had it: all five of `peak`, and the last of `peak-zone`.

| | |
| --- | --- |
| People who never got in, and were billed over 3 s | None, of 1,450 who were refused |
| Seconds billed twice; IDs with two bodies | None |
| Repeated events | 0 to 64 of 238,000, where 0.7 repeated 60,330 |
| Runs with no flag at all | `peak` of 460fd661, and `peak-zone` |
| Flags at a generator that fell about 5 s or more behind | 156, 1 and 549, each at one generator. They are not traced. My guess is that a stalled client still sends to a relay that has closed its session, which the check takes for presence. |
| Other flags | 7, on the 90 relays that were short of CPU |

Six of those seven were billed from 19 to 23 s before their client had media. Their joins connected at a starved relay, whose log says `member joined`, and were then given up and dialled again. The seventh's first 10 s are not billed. **These are not traced further.**

Identical held for 270 million packets in each run of `peak`, with none unjudged, and witnesses timed every resend that came too old. So the thousands of violations in earlier runs were most likely [the checker's](bugs/bench-blames-what-it-forgot.md).

## What stands in the way

1. **On 40 of these machines, the tunnels.** A resting relay needs 105,000 packets a second of about 125,000, and 57% of them are media. Most of the rest are the clients' transport feedback, which browsers send too. The same people on 72 relays have a quarter of the join's p99, and a third of the late frames.
2. **The generators' hosts.** Between 2 and 13 of 120 fall behind in any run, and which cannot be told beforehand. So the bench gives no verdict.
3. **A zone's loss still makes 3 to 8% of its resumes late.** One heir's last rooms came 2 s after its successions were stored, so its watch or its reads were held up. That is not traced.
4. **A join's p99 is 1.5 s at best, against 1 s.** Late in the rush a join asks for two or three tickets, each by TLS. Dials to a dead zone's URLs wait for their timeouts.
5. **A change takes 0.2 to 0.6 s at p99, against 0.1.**
6. **A relay that returns fills slowly at this size.** One had half of the mean load after 43 s, where the aim is three quarters. On one machine that takes 20 s.
7. **Rooms move for no fault:** about 7,000 in a run on 40 relays, for complaints, starvation and evening out.

## A mistake in my own script

The script that started the sink reused a variable, and so signalled a wrong process ID on the sink's machine in the first three runs. The sink then outlived its run, and the first `peak-zone`'s webhooks were not kept.
