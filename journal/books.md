# Books of heard time

## The problem

A visit is stored when it begins and when it ends. In between, its stored length is 0 s, and only the room's relays know better. Release 0.6 covered their loss with an estimate: until the loss was noticed.
Each rule that bounded the estimate brought the next bug. There were a checkpoint, a pulse of the cluster, stops, a pulse on each disk, and one for each member in it. Five known issues remained,
among them [an absence that was billed](bugs/absence-in-an-outage-is-billed.md) and [time that was billed twice](bugs/two-miscounts-in-virtual-time.md).

## The rule

A billed second lies between two packets that some relay wrote down.

| | |
| --- | --- |
| A book | Each process keeps the spans that it has heard, until a stored visit covers them. The book goes to disk every 2 s. The rooms that it has owned also go to the store, every 2 to 10 s. |
| An end that nobody saw | Before any node ends such a visit, it merges the books of the lesson's owners. The store gives every change that `Evidence`, and reads it only when asked. So a deletion, a forget, a join and the sweep need no code of their own. |
| Late time | What a book has, less every stored visit, joins the running lesson, or makes a further bill. A bill never changes. |
| A dead book | One that has not changed for 30 s is offered in the same way, and deleted once it is empty. That needs no verdict on its process. |

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where does a visit's length go? | One key for each relay: 4 writes a second for 40 relays. | Each room's record, every 10 s: 3,000 writes a second for 30,000 rooms. Both figures are computed. |
| Whose books are read? | Those of the lesson's owners. The record names them anyway, until `Owners` takes one over. So a takeover writes nothing for attendance, which the model checks. | All dead processes'. That needs a verdict inside the store, and misses a former owner that is alive. Reading all books is 3 MB for each node, just as a relay has died. |
| How is a bill corrected? | A further bill with only the added visits. | A revision. The example billed a revised hour as 40 minutes under the same ID, and as 180 under a new one. |
| Is a standby believed? | Unless it continues a visit whose end an owner saw. | Always: it may have missed that the member was sent to wait. |
| Do new nodes write the pulse during an upgrade? | At first no, which [lost time in a rollback](bugs/rollback-bills-nothing.md). They now write it, and never estimate from their own. | Keeping all of it would have kept most of the deleted code. |

The pulse is still read, for a visit of which no relay knows anything, since its owner ran 0.6. That is the one estimate that is left, and it ends with the last such node.

## The model

`internal/control/bills/model_test.go` runs real keepers and the real record on three relays, in virtual time. In five minutes a run has about 20 faults: crashes with and without the disk, of one relay or all, cuts, outages of the store, and moves to the waiting room.
It checks that no two visits overlap, that each is a chain of heard packets, that every packet in a surviving book is billed, that events pair up, and that all books end empty. A late piece of up to 3 s is exempt.

| Build | Seeds | Wrong |
| --- | --- | --- |
| First | 300 | 11, all of lost time |
| With `Cut` as a mark | 1,500 | 1, a piece of under 3 s that the judge took for longer |
| With `Cut` as a time | 3,000 | 3, of lost time |
| With `Back` too | 3,000 | 0 |

Taking out the reading of pages failed about 50 of 60 seeds, the disk about 18, and the sweep all.

## Real processes

Four nodes ran Go clients for two minutes on four shared cores. A model's checker compared the events with what the clients had done. Estimates stayed in the main line until these had run.

| Round | Faults | Visits | Wrong |
| --- | --- | --- | --- |
| 1 | A cut, two drains, an outage, two pauses | 291 | One held waiting time |
| 2 | Cuts, outages, three pauses of all nodes, a kill of all | About 290 | Three lessons got a further bill for the stop |
| 2 again | The same | 261 | One further visit of 1 ms |
| 2 a third time | The same, with other tests on its cores, so that it stalled for its first 15 s | 245 | No absence was billed, and no presence missed. Visits of those seconds came in five extra pieces, one of them in a further bill. [A tester traced the like](testers-of-books.md#extra-pieces). |
| An upgrade from 0.6 | A roll back, and the raise | 301 | None, if `lesson` is left out when answers from before and after the raise are compared |

## What failed

- **I kept 0.6's rule that drops up to 15 s of late time if the member is now waiting.** It also dropped time from long before they were sent to wait.
- **Then I marked the visit that a bar had ended.** A run on real processes billed 3.4 s, half of them in the waiting room. An owner that was cut off went on hearing a member whom the new one sent in and out every 2 s.
  The mark was on an empty visit, which the rule passed over. A visit now keeps when it was barred, and late time is cut there.
- **That lost the time of someone who was let in again with no new visit,** since they were still on the old owner. An empty visit at the admission did not help, as their client was no longer listed. `Back` does.
- **A restarted relay merged its disk's spans with what it heard next.** On real processes, all nodes were down for 12 s, and a reloaded client began a new lesson. The merged span bridged the stop, so the first lesson got a further bill of 14 s. The two now stay apart. The next run had a visit of 1 ms from the same bridge, just before a join.
- **Naming `member.left` by the visit's place in the record** stopped working once visits leave it. A name from the member and the start then collided, where a late visit began at an empty one.
- **On paper, merging a book's spans across short gaps before subtracting,** as 0.6 did. Every owner's book now passes through that code, so it would have billed each short stay in the waiting room.

## Gaps near the limit

Relays hear a member at moments up to 2.5 s apart. A tester's link was down for 14 to 14.4 s, and the owner failed just after it. The heir knew only an earlier packet, saw over 15 s, and ended the visit.
The former owner's book then added an adjoining visit of a few seconds, or none if it had under 3 s more. Up to 11 s went unbilled.

**The rule:** a gap between two of a member's visits in one lesson is judged on all books. If they leave no silence of over 15 s in it, and the member was not barred, all of it is late time.
So a book keeps a span that has not ended for 17 s, since it may be the only proof. The model has a run of silences of 12 to 16 s beside cuts, with a standby that hears a check in each 2.5 s. Before the rule, 28 of 200 seeds left a short gap unbilled, and with it none of 1,000.

The gap is a visit of its own, between two others, [unless the former owner's book is in the store in time](bugs/gap-in-a-failover.md). `member.left` must go out without the word of an owner that may be dead, and lengthening that visit later would bill twice whoever adds up those events.

| Option | Why not |
| --- | --- |
| Wait 18 s after a failover | It bills absences of up to 18 s. |
| Keep a span's gaps, and bill none | The same gap would cost more or less by whether a relay failed. |
| Keep one visit until the former owner answers, and split it if that shows an absence | That owner may never answer, so it only narrows the case. `member.left` would wait as long. Not built. |
| Join adjoining visits in the bill | The bill would differ from its `member.left` events. |

My first rule looked only between two stored visits. One seed in 1,000 then had a late visit 8 s after a stored one. Seed 2,420 of the first model left 3.5 s unbilled after a late visit and before a stored one. [That side is now filled](testers-of-the-ledger.md#finds), unless an admission ends the gap.

## A deleted room

Late time is a book less the stored visits, so [a deletion lost it](bugs/late-time-of-a-deleted-room.md). [A room's lives](lives.md) has the rule.

## Costs

`BenchmarkBook` has a relay that owns 750 rooms and stands by for 1,500, with random IDs. One round took 13 ms in each 2 s, on a shared machine. The file has 239 KB, and the store's copy 81 KB.

A visit that loses all of its relays and their disks is short by up to one period of the store's copy. If that and the failover together take over 15 s, the visit is split.
If all of a lesson's relays restart, and the first to return has reloaded, the lesson has two bills, however quick the restart was. The sums are right.

## A room's past

Finished visits leave the record 16 at a time, except each member's last. The lesson's end reads them back for its bill.
Each page says how late the pages before it reach, and a read goes backwards until that is early enough. So the last lesson costs the same in any room.
One key for each lesson would make old lessons as cheap, but needs a migration, and a restore would pass etcd's 128 writes for a transaction.

`BenchmarkLastLesson` calls the API's handler on a store of one member, three runs each, while other work shared its cores. The differences in time are that work's.

| Past lessons | Read the last | List the last |
| --- | --- | --- |
| 0 | 1.22 to 1.26 ms, 27 KB | 1.12 to 1.37 ms, 29 KB |
| 1,000 | 0.80 to 0.89 ms, 28 KB | 0.85 to 1.16 ms, 30 KB |

Pages of 0.6 do not say how far they reach. So a room reads them all until it has had one more lesson.

## Ending a lesson, and metadata

`POST /end` stores the room's revision. A client that has had that revision or an earlier one gets `closed`, so one that was offline cannot start the next lesson by reconnecting. A time would have needed agreed clocks, and new incarnations would have voided the tokens.

Metadata in each stored event would put 32 copies of 4 KiB into a record. So events take it from their record or their batch, and a change of it moves the waiting events to the backlog with the old value. [An event that is made after its time](bugs/bill-names-the-next-booking.md) takes the value of that time.
