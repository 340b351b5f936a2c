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
