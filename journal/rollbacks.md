# Bills after the store has gone back

## The problem

A store that returns to a snapshot has lost visits and bills. Some of those bills have reached the receiver, and some have not. The relays' disks still have books, which look the same in either case.

Model testers showed three wrong answers on three nodes with an external etcd, and a fourth was known on paper:

| Case | What happened |
| --- | --- |
| The receiver answered 503 from a lesson's end until the stop | No bill ever came. |
| A student left after 15 s of a lesson that ran on, with the snapshot at 5 s | They were billed 4 s. |
| The disks were full, or took 3 s to sync, when a bill left | It came again under another ID, with 12 s of its 13. |
| A relay was cut off, served a lesson, and died | That time was never billed. |

All came from one guess, which [the design before](#the-design-before) made: that lost history had sent the bill of every lesson that ended in it.

## The rule

**A disk forgets nothing that a snapshot may lack, and lost history is billed again from all disks, under its own IDs.** The receiver drops what it has had, so nobody needs to know what was delivered.

| | |
| --- | --- |
| The ledger | A span leaves a book only for the relay's ledger, as the stored visit that covers it. The ledger also gets each lesson's number, metadata and joins, and each bill before its first try. It is only appended to. |
| Noticing | While a relay has a book, it writes a heartbeat to the store, and notes on its disk the last that the store took. An idle one notes the latest of the others, every 30 s. A store with an earlier one has gone back. So has one whose record lacks a lesson that a book saw. |
| Suspending | From then on, any write takes a lesson that the snapshot has running out of its record, and sends nothing. Its people reconnect to a new lesson. |
| Handing in | Each relay stores its ledger since the snapshot, and its last book, in 256 shares by room. Then its heartbeat says so. |
| Recovering | Once every listed relay has, the sweep gives each room's entries to `Room.Recover`. That also works for a room that the snapshot does not have. |

`Recover` has two cases. If a ledger or the store has a lesson's first bill, that is sent as it was, and any other time makes a further bill. If not, all of the lesson's time goes into one bill, under the ID that it would have had.
So a bill that left a full disk is repeated under its own ID, and no further bill follows it.

A store that was rebuilt has another identity, and none of the rooms. It gets no ledger, since a restore ends the backup's lessons by itself.

## A node that cannot see the return

A node that starts with no file from after the snapshot sees a power cut. It ends the snapshot's lessons under their own IDs, which is safe, since the receiver drops a repeat. Its book may then add a further bill, with time that the lost bill had.
At first the promises assumed that away. Two rules have replaced the assumption.

| Rule | Effect |
| --- | --- |
| Late time from before a stop of all nodes waits until every listed relay has started. | Any disk that shows the return does so before a further bill leaves. A relay that has run since before that time proves that there was no stop. |
| If two bills have one ID, the time by which they differ is [doubtful](lives.md). | Only the receiver knows which it has kept, so the operator is shown both. This also covers a lesson that took in the next. |

With these, the model also lets the relay with the oldest files start first. All of 800 seeds were right, and no other seed found anything doubtful.

The first rule costs availability: after a power cut from which a relay does not return, further bills wait until it is forgotten. First bills do not wait. Neither rule adds a write.

If every disk has gone back with the store, the bytes are those of a power cut, where the same book must be billed. No rule can give both answers.

Release 0.7 kept no ledger. So its books' time in lost history joins a first bill whose ID the record has, and is otherwise doubtful. [The rollbacks that it noted](bugs/rollback-of-release-0.7.md) start no recovery.

## A node with no disk

A node whose disk has no heartbeat cannot tell a return from a restart. If the snapshot is under 15 s old, its lesson seems to go on, and a newcomer's time goes into a bill whose ID the receiver may have had.

**The rule:** after a stop of all nodes, a join at such a node marks the lesson. A new client then begins a new visit. If none of the lesson's own clients has come back by its end, the visits since the stop go into a further bill, under a new ID.
After a return, the receiver drops the first bill and keeps the second. After a plain restart it keeps both. So the sum is right either way, and nobody needs to know which it was.

| Option | Why not |
| --- | --- |
| End the lesson at a newcomer's join, as 0.7 did | It splits the lesson and its recording when one student reloads, and a backend that deletes rooms at their bills would do so in mid-lesson. |
| Cut every visit at the stop | It would also cover a client that missed the end. But every restart of nodes with no disks would then split every visit and bill. |
| Show the time since the stop as doubtful | It bills nothing, and raises the alert at plain restarts. |

It costs no write. With no disks, a member who reloads during a stop of all nodes has two adjoining visits, and a class that all reloads has two bills. After a return, the next class's bill names the lesson before.
My first version took any visit that spans the stop for a client that was back. The owner's span bridges the stop, so the reloaded member's own visit did.

## Options

| Design | Why not |
| --- | --- |
| Books keep each span until its bill is delivered | Delivery is known only to the sender, and one refused event would hold three days of spans in a file that is written every 2 s. It also drops the billed visits, which a dead relay's book must be held against. |
| IDs alone, with no bills in the ledger | Nothing then shows what the first bill held, so time that only a dead relay heard is lost. |
| At most once, with the rest shown: bill lost history only under each lesson's first ID, and doubt all else | Judged on paper. It needs no ledger, which saves about 600 lines and the append before each bill. But it has the same blind start, and the first book sets the bill, so three of the four cases above would be shown and not billed. Its idea is kept for what no disk can settle. |
| Each relay puts its visits back by itself | The first would send the lesson's bill with a part of it, and the receiver keeps the first. |
| Note each bill's spans in the archive | The default cluster has none, and every bill would wait for one. |
| Compare revisions | They grow past the old ones after the start, and etcd can bump them in a restore. |

## The design before

It lasted until f56a07b1. Late time of the lost period was dropped, unless its lesson had lasted to that period's end, or its book had then still seen it unbilled.
That [billed twice](bugs/ended-just-before-a-snapshots-return.md) a lesson that ended in the last 15 s, so senders noted each bill's end for 17 s, and wrote those notes into the rooms after a restart. A note from after the return then [hid a lesson](bugs/later-note-hides-a-lost-lesson.md), which took another rule. One more ended a lesson that a book had outrun.
All of these are gone, with the guess at when the history ended.

## Evidence

`TestAReturnToASnapshotBillsNoSecondTwiceAndLosesNoneThatADiskHas` adds a snapshot and a return to [the model's faults](books.md#the-model). Relays start up to 70 s apart, and the receiver refuses from some time on.
One seed in eight has two returns, one has disks that fill, and one has disks that go back to times of their own. The last two owe nothing that no disk has. The judge sees only the first bill of each ID.

| Taken out | Wrong seeds of 200 | Scripted tests that fail |
| --- | --- | --- |
| Nothing | 0 | 0 |
| Visits in the ledger | 50 | 1 |
| Suspending | 19 | 4 |
| Bills in the ledger | 1 | 1 |
| The wait for every relay | 0, since the sweep takes a minute anyway | 3 |

All of 3,000 seeds are right.

The tester's rig then ran again on three processes, with three lessons in each case. Every lesson had one bill, under its own ID. The last two rows came later, with one room each.

| Case | Heard | Billed before | Billed now |
| --- | --- | --- | --- |
| The receiver refuses | 12 s | 0 | 12 s |
| A student leaves a running lesson | 15 s | 4 s | 15 s |
| Full disks | 13 s | 25 s | 13 s |
| Syncs of 3 s | 15 s | Twice | 15 s |
| Rooms that are younger than the snapshot: one ended, one deleted, one running | 12, 12 and 17 s | Not run | 12, 12 and 17 s, with their metadata |
| The clients stay, and reconnect | 19 s, then 20 s | Not run | Two lessons, of 19 s and 18 to 20 s |
| Rooms are deleted or made anew just after the return | 20 s | Not run | 20 s |
| The owner serves 20 s alone and dies, and the others bill 12 s before the return | 32 s | Not run | 32 s, in two bills |
| Every disk is lost, and the next lesson begins 2 s after the snapshot | 12 s, then 20 s | 12 s, then 0 | 12 s, then 20 s |

## What failed

- **The first build handed in only the book that outran a record,** and announced no loss. The snapshot's own books then made a further bill of 18 s. Such a book now counts as a heartbeat, which deleted that path.
- **Pieces of up to 3 s were dropped, as for late time.** Two seeds in 3,000 lost 4 s that two relays had each heard half of. A first bill now takes them.
- **Spans were taken once each.** A standby's is not believed past an end that an owner saw, so the order mattered, in one seed of 2,000.
- **One seed in 3,000 billed 2 s twice, by a fault of late time itself.** A bar lasted until the next visit, and a late visit from before the bar counted as that. The inverted cut then doubled a span. It needs no snapshot: `TestALateVisitBeforeABarLeavesThatBarInForce` billed 6 s twice, and 8 s in the waiting room.
- **Relays appended to shared books.** Forty of them would rewrite each forty times: 6 GB for a day, by computation. Each now writes its own, and one transaction drops a share.
- **Two seeds in 6,000 billed twice when no disk had a later heartbeat.** [That case](#a-node-that-cannot-see-the-return) cannot be told from a power cut, and the model now leaves it out.

## Costs and limits

- A lesson adds about ten small entries to its relays' ledgers. They stay for three days, as an undelivered event does. The day around a relay's death stays until it returns or is forgotten.
- Members' IDs outlast their room by that long.
- Each heartbeat reads the others first.
- A bill waits for one synced append. `BenchmarkNoteBill` ran once on busy cores. At 810 bills a second its median is 1.7 ms, from 30 ms with the notes, and at 20 it is 1.3 ms.
- After a return, the lost period's bills wait for every listed relay, and then up to a minute. All are sent again, with `lesson.started`, `member.left` and `report.ready` for those that are rebuilt. No `member.joined` is.
- A relay that joined after the snapshot is not listed, so it is not awaited. If it starts late, its time comes as a further bill.
- If all nodes stop within one heartbeat of the snapshot, 2 to 10 s, and no lesson has begun, that passes for a power cut.
- A disk that takes no writes has no evidence. If its bill was delivered, time that only a dead relay heard is lost with the repeat.
- One node recovered 10,000 lessons in 30 s, with 12 s of CPU. The peak's three days were not timed.
