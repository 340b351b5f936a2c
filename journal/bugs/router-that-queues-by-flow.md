# A student's own slow uplink moves the room, if their router queues by flow

**State.** Fixed where that queue holds over 100 ms. Open for a shorter one.

**Found by.** A model-run outside test, with fq_codel and sfq emulated in its rig.

**How it showed.** An uplink fell to 400 kbit/s behind such a queue, and 13 of 18 rooms with Go clients moved off a sound relay within about 2 s. Some moved at 700 kbit/s, and none at 1 Mbit/s. Chromium, sending 1.5 Mbit/s into a fall to 300 kbit/s, moved its room in 2 runs of 2, but not with only its small encoding. With one queue for all flows, 0 of 14 rooms moved, and 0 of 1 with Chromium.

**Cause.** `internal/control/lesson/reach` took it that a client's own link treats the replies to the owner and to the standby alike. Those to the owner share the media's flow, and wait and are dropped with it. Those to the standby are a sparse flow, which such a router serves first. Which of the two proofs fires on real nodes was not traced.

**Fix.** The owner's counts say whether the member's reports come late, as behind a queue. The standby then makes no complaint, unless the owner misses another of the room's members too. Such a queue would follow the media to any relay, while the owner's own would hit everybody.

On real nodes, with a queue emulated for each flow and a fall to 300 kbit/s, these many of 8 rooms moved. Each was played once.

| Queue | Before | After |
| --- | --- | --- |
| 2 s | 8 | 0 |
| 150 ms, and a sender that ignores limits | 8 | 1 |
| 20 ms | 8 | 8 |

**Test.** `TestTroubleOfOneMembersMediaFlowIsNoComplaint` in `internal/control/lesson`. `TestAClientsOwnFullQueueMakesNoProofIfItsRouterQueuesByFlow` in `internal/control/lesson/reach` has drops with no delay, and is expected to fail.

**Cost.** A room stays where it is for one member whose path to the owner alone is congested.

**What failed.** Drops with no delay look the same as a lossy path from that member to the owner, which a move does cure. So they were left to move the room.
