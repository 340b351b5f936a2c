# A model tester of the core, at 7312fad7

A model ran unchanged nodes as separate processes, for about 40 minutes on five shared cores. The clients were in Go, and sent thin media over loopback.
The host often took half of the CPU or more, so the rounds say little about timing.

## What it found

Each repeated, and passed with its trigger left out. Neither was fixed in this test.

### The store stays down after a cut has healed

The store's three members are cut from each other for 6 to 24 s. Afterwards they elect a leader, but nothing is read or written for a long time: once for 69 s, until the nodes were killed. It needs no rooms.

`singleAppends` strips the entries from a repeated append until `received` has seen an answer. But `filterMessages` sets the transport's `Raft` after etcd's peers have copied it, so answers that come by a stream are never seen.
If a new leader's first append is lost to both followers, every repeat is empty. Its term commits nothing, so all reads wait, and each write reads first. A build with logging showed just that.

| Build | Cuts | Limit | Cuts with no write by then |
| --- | --- | --- | --- |
| 7312fad7, on mostly idle cores | 12 to 24 s | 25 s | 4 of 37 |
| 7312fad7 | 6 to 14 s; 12 to 24 s | 15 s | 5 of 38; 1 of 20 |
| The same, with the filter set before the peers are added | The same | 15 s | 0 of 40; 1 of 17 |
| a952c4fe | The same | 15 s | 0 of 20; 0 of 10 |

The last three rows ran side by side on starved cores. In the patched build's one failure the leader resigned as slow. That was not traced.

### A visit after a failed join is not billed

This traces [the unbilled visit](bugs/visit-after-a-failed-join-unbilled.md). It needs no fault.
A tutor's first join gets no media, and the client ends with no `leave`. The second works, at a round trip of 100 ms. Seven students then come, 2 s apart.
In 10 of 20 rooms, `lesson.ended` came while the tutor was there. In the seven of those with a sound measure of the visit, 16 s were billed as 0 or 6, as exact. With no first join, none of 12 rooms was wrong. With a proper `leave`, none of 6 was.

`Connected` dates a session's first span by its last STUN check, since DTLS does not count as heard. If the owner has run `Observe` since that check, `stayFrom` takes the span for a left-over, and wants 3 s beyond `Observed`.
Each join or leave in the room raises `Observed` again, and the time before it is lost. A member who returns after 15 s can be hit too: one lost 17 s in a round.

## The rounds

Nine rounds of 130 to 200 s on three nodes had 4,869 clients and 54 faults: kills, restarts, pauses, cuts, drains, an empty disk, and eight losses of the quorum.
Two used an earlier tester's mixed load. In seven, members abandoned joins, joined with blocked or late media, reloaded, crashed, changed devices and lost their links.
A backend sent them to wait, muted and removed them, and closed and deleted their rooms. One round had no fault, one had no `webhook-url`, and one changed roles. In three, a member was let in over 200 times.

| Promise | Cases | Wrong |
| --- | --- | --- |
| Presence is billed | 4,795 | 13 |
| A running visit is shown | 19,271 | 85 |
| A short gap ends no visit | 1,688 | 12 |
| Absence is not billed as exact | 3,365 | 6 |
| Waiting is not billed | 3,428 | 0 |
| An estimate is within 6 s | 63 | 5 |
| Ended visits stay | 58,927 | 18 |
| Events agree with the bills; an ID has one body | 637; 8,737 | 0 |
| No lesson ends with someone in it; lessons do not overlap | 716; 463 | 1; 2 |
| Removals; revoked tokens | 1,370; 50 | 0 |
| Mutes and observers; waiting; hours; no tutor | 765; 3,068; 548; 356 | 0 |
| A tutor's controls; rosters | 66; 7,982 | 0 |
| Messages come once and in order; to nobody barred | 52,271 each | 0 |
| A confirmed message has come; one to named members | 29,186; 4,400 | 0 |
| No message is lost in an outage; no newcomer gets an earlier one | 7,066; 10,566 | 0 |
| Calls are linearizable; reads show acknowledged changes | 3,230; 5,848 | 0 |
| Frames are identical, and none is stale | 582,099 | 0 |
| A keyframe comes first | 2,968 | 0 |
| Budget; age (on UDP) | 1,854; 1,566 | 0 |
| No gap is over 3 s | 2,084 | 34 |
| A change ends; it ends soon after its fault | 4,630 each | 0; 18 |
| A join takes under 6 s; no wrong refusal | 2,162; 4,795 | 10; 78 |
| A node is ready again | 57 | 3 |

- About half of the unbilled visits were read in the record, and each fits the second find. So do the running visits and short gaps that were read.
- Two of the six absences were read. Each was a slow join of under 15 s, which the manual bills.
- The ended visits that were read were empty ones: one that dials held open, and one that a read showed for a moment during a move.
- The three nodes that were not ready are the first find.
- The gaps, slow joins and slow changes came on starved cores, and were not traced. The refusals that were read were `full`, but for one below.

## Leads

- `promptRaft` also misses all messages that come by a stream. Check what else counts on it.
- By reading, one lost append can also leave a single follower behind until the next write.
- After a lost quorum and a restart of all nodes, two rooms each had a second `lesson.ended` that overlapped the first. It held a visit that began during the outage.
- Some estimates ran 6 to 13 s past a member's going, or bridged 32 s, around a lost quorum. One ran on through a failed join until the room was deleted and made again.
- Of two devices that joined 90 ms apart on starved cores, the older stayed, once.
- By reading, a join that never connects can get an estimated length if all of its relays restart.
- Not checked: browsers, prepared joins, zones, regions, an external etcd, wrong clocks, loss of power, recordings, reports, backups, upgrades, and budget and age on TURN.
