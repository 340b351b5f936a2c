# A model tested the promises, and what a noisy host excuses

It wrote none of the product. It ran unchanged programs as processes on four cores of a shared machine, which were 57 to 80% busy, with nothing stolen.

## The promises

Three rounds of 85 to 110 s had 1,587 Go clients with thin media, and 28 faults on three nodes: kills, pauses, cuts, flaps, drains, and old and empty disks.
Two ran 2a7b4f5e, and one 9df46687. One of the former upgraded two nodes from 0.6 and rolled one back, with the Go client of 0.6. It did not reach the raise.
The audit played seeds 73100 to 73102 on 0f0f283b. A fourth round was cut short, and is not counted.

| Promise | Cases in the rounds | In the audit | Wrong |
| --- | --- | --- | --- |
| Identical | 675,178 frames | 643,901 packets | 0 |
| Budget; age | 6,983; 6,001 | 88,166; 95,192 | 0 |
| Durable: linearizable calls; reads | 16,144; 15,188 | 20,268 reads | 0 |
| Removals; void tokens | 1,970; 112 | 303; 879 | 0 |
| No gap over 3 s | 2,637 | 603 | 1, below |
| A keyframe first; nothing stale | 3,952; 675,178 | 724 | 0 |
| Mutes; waiting; hours | 1,283; 2,156; 812 | 9,136; 9,260 | 0 |
| Messages: once and in order; none lost | 53,389; 11,287 | 11,507 | 0 |
| Presence is billed; absence is not; events match bills | 1,302; 810; 448 | 351 events | 0 |
| A bill names its lesson; the list of lessons is the bills | 265; 110 | | 0 |
| `end` stops media; a read with `settle` is final | 48; 24 | | 0 |

Seed 73101 failed: a picture stood for the round's last 4.6 s, on a healthy relay. Its link lost 15%, with a round trip of 28 ms, a burst of 8,000 bytes and an age limit of 60 ms.
The relay resent almost nothing, which fits [an open bug](bugs/small-burst-and-short-age.md). The other two seeds had no violation, but were inconclusive, since the audit itself stalled for 3.5 and 4.4 s.

The new check of lessons first flagged two rooms that had been deleted, and was mended. A record with planted faults tripped 28 of the checks.

**Not checked:** late NACKs' exact count, budget and age on TURN, zones, regions, an external etcd, wrong clocks, recordings, erasures, links, further bills (none came), and scale.

## What was excused

Both finds are fixed. Each was shown before and after.

- **The bench's tests marked every violation of the promise to resume as a check of time.** A build that starts streams without a keyframe ended with "only checks of time have failed". Now only a late resume is marked. One that never comes fails, unless the load generator lagged.
- **A failure after the tests had ended was in no test's result.** A panic, a data race or an uncaught error beside a miss left the job with no verdict.

By design, a run can still pass with late resumes, if over 20% was stolen in any 5 s of each such job. That need not be when the resume was late. The recording's lip sync needed a third of its whole time stolen before, so it is now excused more easily.

Of [the checks that no build had tripped](one-excuse.md#spoiled-builds):

| Spoiled | What tripped |
| --- | --- |
| A stored write is called `pending` | The full disks' pending write |
| Three refusals with no cause | Their early refusals |
| No node suspects the leader, and writes take 40 ms | Too few early elections |
| One room welcomes nobody, or nothing is resent, beside a generator that stalls | Both checks beside a lagging generator |
| The test drains the owner during a stall, with a sound product | The cover's size after a move |
| A relay with no filter sleeps before one send | Only the unmarked check of age, in one run of five. The marked one for a late batch has still not tripped. |

The changed fault tests, the audit's members and the two benchmarks were only read. They keep their limits.

## Programs of 0.6

Its Go client passed its 50 tests against new nodes, and its JavaScript API client 9. Its SDK passed Chromium's failover alone, with resumes of 0.7 to 2.4 s. Beside another browser test and a build it took 3.1 and 6.6 s, and its other tests were cut short after three passes.
Only `adopt-archive`, `forget-archive` and their two calls are gone from the commands and the API's paths. The changelog has those.

## The lessons that moved in `reach_test.go`

The check's failure did not repeat. Four race-built clusters on four cores passed. Six ran out of time, and a traced build showed late lessons being taken from sound relays, as `deaf` and as `dead`.
So a starved owner probably looks like a failed one. With nothing stolen, that fails the job.

## Leads

- `TestScreensTilesAndLatecomersComeThroughATakeover` failed once beside two other race-built clusters on four cores, with a resume of 3.3 s. It passed alone. Its last check is unmarked, and prints no figure.
- CI took 26 minutes beside other load. The reports' tests used one core for 354 s, and now take 109 s on four. The recordings' 215 s are still serial, and `failover.test.js` took 155 s for three tests.
