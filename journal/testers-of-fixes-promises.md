# A model tester on the promises and the last fixes

A model ran unchanged nodes of eb276d12 as processes, for about 16 minutes on four cores. It found one new bug, in three runs of three:
[a lesson that ended without a quorum is billed until its relay restarts](bugs/empty-room-billed-until-restart.md).

## The record of clients

Four rounds of 90 s on three nodes had 2,334 Go clients and 25 faults, with an earlier tester's load and checker. The seeds were 77101 to 77104. In the middle two, some faults hit every node.

| Promise | Cases | Wrong |
| --- | --- | --- |
| Frames are identical, and none is stale | 773,529 | 0 |
| Budget | 7,120 | 0 |
| Age | 6,160 | 0 |
| Calls are linearizable | 37,029 | 0 |
| Reads show acknowledged changes | 26,788 | 0 |
| Changes end | 3,240 | 0 |
| No gap is over 3 s | 2,838 | 0 |
| A keyframe comes first | 4,054 | 0 |
| Removals; revoked tokens | 2,388; 142 | 0 |
| Mutes; waiting; hours; no tutor | 1,706; 2,766; 628; 24 | 0 |
| Messages come once and in order; a confirmed one has come | 65,538; 40,888 | 0 |
| Presence is billed; absence is not | 1,779; 847 | 0 |
| An event's ID has one body | 4,666 | 0 |
| Gauges return to zero | 12 | 1 |

The wrong one was `brightrelay_webhook_stored_batches` at 1, under 3 s after the last delivery. The store had no batch left, and the gauge is counted every 5 s, so the checker read too soon.

## The audit

Seeds 49473000 to 49473011 and 49473088 ran beside the other tests. Nine passed and one failed.
49473001, 49473002 and 49473088 were inconclusive, because the audit itself stalled. Each passed when run once more on quieter cores.

49473009 failed `unrepaired`: three pictures in one room stood for 5.1 to 6.6 s across a move, soon after a restore. The judge lays them to [a budget below the link's loss](bugs/small-budget-resumes-late.md). That was not confirmed from the packets.

The first runs of the twelve consecutive seeds checked 2,147,573 packets as identical, 241,450 resends for budget and 264,448 for age, 90,734 reads, 1,859 feeds for resuming, and 32,368 messages. No other check had a violation.

## The fixes

Each ran once, and held.

| Case | Result |
| --- | --- |
| A lesson outlasts the quorum by 45 s, and then its owner dies. The owner is started last, or with the first. | 51 and 52 s billed for 51. The same relay owned the room afterwards. |
| The owner is killed, and the room is closed as of an hour ago. | 20 s billed for 21 |
| A room's three relays die for good, with its events undelivered. | One bill, of 8 s for 8 |
| A backup is taken while a student is silent, and restored into the same store after a failover. | 6 s for 6 |
| Six students are let in while their links are down, and one's relay dies. | Each of 48 messages came once. |
| Of three takes, nobody records the second. | Two were announced. The second and the pause before it are listed as lost. |

## Not checked

- The fixes to reports, the export's sound, buckets, large messages, the example and a source switched on as its mute ends were at most read.
- The record of clients had no browsers, zones, external etcd or wrong clocks.
- In seed 49473000 the audit gave direct clients a resume of -16.65 s. By reading, `clockFor` starts a hurried direct client's 3 s at the end of the fault, so a slow resume during the fault would pass.
