# The last check of the promises

A model ran unchanged nodes as separate processes, recorded what clients and a backend sent and got back, and checked that record.
It used [an earlier tester's load and checker](testers-of-8d1ad12d-record.md), with two more checks of confirmed messages. The clients were in Go, and sent thin media over loopback. It changed no code.

## What failed

One promise broke, and [the bug is open](bugs/dropped-before-the-quorum.md). A member whose session ends just before the store loses its quorum cannot return until it is back.
It showed once in a round on 732f600f, and then for 14 of 14 students. Nine checks also failed in the last two rounds on a6f64908, which were short of CPU. One of them is a bill.

## Four rounds on 686afa0a

Another model played these, for 120 to 150 s each on three nodes. Together they had 1,338 clients, 37 faults and 809,759 checks.
Rounds 1 and 3 each played half of the mixed load. In rounds 2 and 4, members kept abandoning joins, reloading and crashing. Round 4 also paused all nodes, and ended by killing them all.
The clients stalled three times, all in round 3. No check failed in rounds 1 to 3, and 38 did in round 4. These are the main ones.

| Promise | Cases, rounds 1 to 3 | Cases, round 4 | Wrong |
| --- | --- | --- | --- |
| Frames are identical, and none is stale | 290,821 | 39,569 | 0 |
| Resends stay within the budget; none is past its age (UDP) | 2,051; 1,801 | 0 | 0 |
| Reads show acknowledged changes; calls are linearizable | 6,156; 3,300 | 0 | 0 |
| No gap is over 3 s | 1,141 | 152 | 1 |
| Removals | 840 | 20 | 0 |
| Messages come once and in order | 23,144 | 3,778 | 0 |
| A confirmed message has come | 16,254 | 1,749 | 0 |
| Presence is billed | 935 | 327 | 0 |
| Absence is not billed as exact | 526 | 347 | 0 |
| An estimate is within 6 s | 0 | 28 | 16 |
| Ended visits stay | 8,153 | 4,264 | 0 |
| No lesson ends with someone in it | 163 | 77 | 0 |

- The gap was 5.1 s of one video, which the relay had paused at some time. It was not traced.
- The estimates ran until the nodes were ready, 16.7 s after they were killed, as they do after [a short stop](bugs/absence-in-an-outage-is-billed.md). One had 31 s too much, since its tab had crashed 14 s before. A tighter check of the same 28 visits failed for 21.
  With the same seed on 7312fad7, the nodes took 23 s to be ready, so the estimates ended at the stop, and 2 of 25 were too long. The code that estimates is the same in both.

## Five rounds on a6f64908

Each played half of the mixed load for about two minutes, on three nodes (four in the last). Together they had 1,207 clients and 46 faults: kills, restarts, pauses, cuts, drains, old and empty disks, and one lost quorum.
Rounds 1 to 3 had no stall of the clients while they played. Their cores were 0 to 58% idle when sampled. In rounds 4 and 5 the host took over half of the CPU, and the clients stalled 32 times.

| Promise | Cases, rounds 1 to 3 | Wrong | Cases, rounds 4 and 5 | Wrong |
| --- | --- | --- | --- | --- |
| Frames are identical, and none is stale | 381,755 | 0 | 185,970 | 0 |
| Resends stay within the budget (UDP) | 5,280 | 0 | 1,454 | 0 |
| No resend is past its age (UDP) | 4,505 | 0 | 1,153 | 0 |
| Reads show acknowledged changes | 9,116 | 0 | 3,600 | 0 |
| Calls are linearizable | 6,248 | 0 | 2,028 | 0 |
| A change ends soon after its fault | 1,102 | 0 | 522 | 0 |
| No gap is over 3 s | 1,237 | 0 | 668 | 7 |
| A keyframe comes first | 1,775 | 0 | 963 | 0 |
| Removals; revoked tokens | 746; 49 | 0 | 628; 35 | 0 |
| Mutes; waiting; hours; no tutor | 592; 784; 124; 4 | 0 | 470; 732; 332; 4 | 0 |
| A tutor's controls; rosters | 81; 1,237 | 0 | 71; 453 | 0 |
| A join takes under 6 s; no wrong refusal | 219; 615 | 0 | 148; 421 | 0 |
| A client returns after its outage | 36 | 0 | 7 | 0 |
| Messages come once and in order, and to nobody barred | 30,827 | 0 | 15,149 | 0 |
| A confirmed message has come | 23,629 | 0 | 11,219 | 0 |
| No message is lost in an outage of under 15 s | 7,004 | 0 | 2,698 | 0 |
| Presence is billed | 615 | 0 | 421 | 1 |
| A running visit is shown | 4,145 | 0 | 1,804 | 1 |
| Absence and waiting are not billed | 370 | 0 | 235 | 0 |
| Ended visits stay; events agree with the bills | 6,139; 236 | 0 | 2,931; 121 | 0 |
| An event's ID has one body | 1,669 | 0 | 809 | 0 |
| No lesson ends with someone in it | 187 | 0 | 79 | 0 |
| A node is ready again | 31 | 0 | 15 | 0 |

- The seven gaps were of video to or from a client on TURN, and lasted 3.2 to 5.2 s. In six, the relay had paused that video at some time. They were not traced further.
- Both wrong answers on attendance concern one tutor, **whose visit of 8 s was not billed at all**. There was no fault then, and the relay had logged the join. An earlier join of theirs had been given up, and left an empty visit. The second took 2.1 s to connect, and the clients stalled five times.
  Sixteen tries with a failed join and then a slow one were all billed. It has since been [traced and fixed](bugs/visit-after-a-failed-join-unbilled.md).
- On this code, none of 23 rooms stayed pending after a leave just before the owner died.

## What was not checked

- Scale, storms of NACKs, pacing, and how soon a loss is repaired.
- The count of late NACKs, and budget and age on TURN.
- Browsers, the SDK, the pages, TLS and IPv6.
- Recordings, erasure, the contents of reports, backups, restores and upgrades.
- On a6f64908 and later: zones, regions, wrong clocks, loss of power and an external etcd.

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
