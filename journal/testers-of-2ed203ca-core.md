# A model tester of the core, at 2ed203ca

A model ran unchanged nodes as separate processes, for about an hour on four cores. The clients were in Go, and sent thin media.

## What it found

Each repeated, and passed with its trigger left out. Causes are from reading.

| What happens | Rate | Cause |
| --- | --- | --- |
| An owner is cut from the store, and a student reloads before the room moves. Messages sent during the move are confirmed, and never reach that student. | 5 runs of 5, and 15 students of 30 | The record still names the earlier page. `parties` gives that one the mailbox, and `Exchange.Update` drops it as delivered when the real page enters. |
| With store members 170 ms apart and no fault, sound nodes keep failing `/readyz`. | 4 of 4 | `readyWithin` is 1 s, for two reads of up to four round trips each. |
| With regions 220 ms apart, no standby gets warm. A lost region's slowest viewer resumes after 3.2 to 4.7 s. | 4 of 4 | `MirrorWithin` is 200 ms, also for repeats. |
| With regions 120 ms apart, an owner that is cut from the store still has its room after 46 s. A student cannot join it. | 3 of 7, and 1 of 5 at 150 ms | `lacksStore` needs 3 s of probes under 400 ms. A read through a follower takes about 490. |
| At the store's quota, a relay that was stopped with SIGTERM cannot return. | 2 of 2 | It deletes its entry as it stops, and so counts as new. |

Distances are round trips between each pair of three nodes. At 40, 110 and 150 ms, nodes were ready, and an owner with no store lost its room.

## The rounds

Nine rounds of 120 to 240 s had 9,124 clients and 127 faults, on three to six nodes. They used an earlier tester's load and checker.

- Three had an external etcd. In two it had three members, which were killed, paused, cut off, compacted, or given the alarm for no space.
- Two had three regions with delay, and one had zones.
- One had DTX, and one node whose clock was stepped by 3 s to 10 minutes either way. Only that process's clock was wrong, and not its kernel's or its store member's.
- One cut single protocols, ports or pairs of nodes, or dropped large packets. One had 40 faults about 2 s apart.

| Promise | Cases | Wrong |
| --- | --- | --- |
| Calls are linearizable | 111,925 | 0 |
| Reads show acknowledged changes; changes end | 98,648; 10,349 | 0 |
| Removals; revoked tokens | 8,644; 530 | 0 |
| Mutes; waiting; hours; no tutor | 5,416; 9,484; 2,984; 48 | 0 |
| Frames are identical, and none is stale | 3,318,149 | 0 |
| A keyframe comes first | 16,872 | 0 |
| Budget | 35,952 | 0 |
| Age | 30,503 | 1 |
| No gap is over 3 s | 11,665 | 37 |
| Messages come once and in order | 274,784 | 0 |
| A confirmed message has come | 187,377 | 2 |
| Presence is billed; absence is not | 7,142; 3,617 | 0 |
| Events agree with the bills | 1,975 | 0 |
| A short gap splits no visit | 1,773 | 1 |
| An ended visit stays ended | 51,906 | 3 |
| A join takes under 6 s | 1,313 | 3 |
| Gauges return to zero | 35 | 3 |

- The late resend was at its limit, in the round with wrong clocks. There the kernel's stamps disagree with the process, so ages cannot be judged.
- Two gaps of 3.05 s or less were in the round with DTX, whose pauses the checker counts. The other 35 came while a relay's packets over 700 bytes were dropped for 6 s.
- The two lost messages were to a new device that joined 0.1 s before a move. That looks like the first find, but did not repeat in 48 tries with a kill.
- The slow joins and the split were with regions 140 ms apart. The split's first visit had no length.
- The three reads are the first lead below.
- The gauge was that of stored batches, which an earlier tester found to be read too soon.
- The search for an order of calls gave up in the round with the alarm.

## What else held

- At the quota of 8 GiB, twice: joins, a failover of 0.4 s, changes, deletions, and an exact bill.
- With nodes, store and clients on IPv6 at an MTU of 1,280, on UDP and TURN: a kill, a pause, a drain and a blocked media port each cost 0.5 s or less.
- With both families advertised, losing IPv6 cost no gap. With IPv6 alone, losing UDP cost 5 s.
- While an external etcd had its alarm, six students who lost their links could not return until it was cleared. Their bills were right.

## Leads

- Once, under that alarm, a visit was read as ended and then as ongoing again, across an absence of 16.5 s. Six tries with longer absences did not show it.
- A relay that drops only large packets kept pictures frozen for all 6 s. A longer fault was not tried.
- By reading, `MembersOut` allows 500 ms, so far members count as out. A stopping member may then not wait until the store can spare it. One restart at 140 ms took 50 s.
- By reading, a node whose clock is under a minute wrong trusts it if it starts while the third node is down.
- Not checked: loss of power, browsers, TLS, the fast path, budget and age on TURN, a store of three at its quota, and delay between clients and far regions.
