# The last check of the promises

A model ran unchanged nodes as separate processes, recorded what clients and a backend sent and got back, and checked that record.
It used [an earlier tester's load and checker](testers-of-8d1ad12d-record.md), with two more checks of confirmed messages. The clients were in Go, and sent thin media over loopback. It changed no code.

## What failed

One promise broke, and [the bug is open](bugs/dropped-before-the-quorum.md), with no test. A member whose session ends just before the store loses its quorum cannot return until it is back.
It showed once in a round on 732f600f, and then for 14 of 14 students. No bill was wrong.

## Earlier rounds

Other work took most of the four cores in these runs, so they say little about timing. Six more runs gave no result, because a call, a join or a restart timed out. In one of those, the relays were `full` before 150 rooms had begun.

### Lessons that outlast an outage of the store

Commit 682fa095 has an owner store each such lesson once. Three relays with no `data-dir` lost an external etcd for 25 s. Some students left between 5 s before its end and 7 s after it.
A second fault came as the writes began. All relays were killed and started 45 s later. A visit was right if it was billed once, in one piece, within 3 s.

| Commit | Second fault | Rooms | Visits | Wrong |
| --- | --- | --- | --- | --- |
| 8a154e59 | Another outage of 25 s | 45 | 64 | 0 |
| 8a154e59 | An owner is killed | 45 | 64 | 0 |
| 8a154e59 | An owner is drained | 45 | 64 | 0 |
| A draft of 7c636cb4 | An outage of 6 s | 45 | 64 | 0 |
| 732f600f | An owner is paused for 4 s | 100 | 144 | 0 |

The worst error was 0.7 s. The writes did not repeat without end: in the first run there were 75, and none after the first 5 s. These runs were not made on the code before that commit.
The commit edits no existing test. By reading, a clock that steps back just after an outage would repeat the writes until it has caught up. That was not tried.

### A leave just before the owner dies

That lead was real. A student who left while only the owner had their socket kept the room's changes pending: 3 of 47 rooms, one in each run, on 8a154e59 and a423412d.
Another tester [fixed it](bugs/go-close-keeps-removal-pending.md) in 2b4692c0. A draft of that fix left none of 34 rooms pending.

### The 189 missed messages

Their records were gone, so those very messages could not be traced. The earlier checker could not have told whether they were confirmed: it left out a recipient's outages. The new checks cover those.
Pairs whose student's link fails for up to 15 s were then played with programs that hang for up to 9 s, as they do with no CPU.

| Commit | Clients | Messages due | Missed | Confirmed and missed |
| --- | --- | --- | --- | --- |
| 8a154e59 | They hang, in two rounds with 28 faults | 9,152 | 100 | 0 |
| a423412d | They do not hang, with 18 faults | 8,452 | 0 | 0 |
| 8a154e59 | The whole mixed load on one busy core | 100 | 35 | 0 |

The 100 came in four runs of messages, and each failed as `undelivered`. In each, hangs and an outage together kept the recipient away for 20 s, which is [the stated limit](../docs/messages.md#failures).
The last round was starved: only 553 frames arrived. Its misses, gaps and unbilled time were not traced. Nor were the gaps, unbilled seconds and two early ends of a lesson among the clients that hung. In one of their rounds a node took over 45 s to be ready, while two unrelated clusters on that disk had stalled too.

### A mixed round on 732f600f

It had 557 clients and six faults, one of which took the quorum. None of its 554,513 checks failed. A count of skipped messages showed the bug above.
