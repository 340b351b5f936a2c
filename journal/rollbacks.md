# Bills after the store has gone back

## The problem

A book keeps a span until a stored visit covers it. A store that returns to a snapshot has lost visits whose bills were sent. So a relay that was down meanwhile [billed them again](bugs/old-book-after-a-snapshot.md), under another ID.
The same bytes must be billed if the store only went down, and that relay has the one disk that is left. So the book alone cannot decide.

## The rule

Lost history has sent the bill of every lesson that ended in it.

| | |
| --- | --- |
| Noticing | While a relay has a book, it writes a heartbeat to the store, and notes on its disk the last that the store took. A store with an earlier one has lost the time between. |
| Its end | Each relay's disk may show a later one. So late time from that period waits until every listed relay has started or is forgotten. The log names them. |
| Late time | It is dropped if its lesson ended 15 s before the history did. It is billed if the lesson lasted to the end, or if its book then still saw it unbilled in the room's record. |
| The next lesson | A book notes the number of the latest lesson that it saw. A record whose events have not reached that has gone back, so its running lesson is ended before the book can lengthen it. |

A store that is rebuilt from a backup has no heartbeats, so the same rule covers it.

## The last bills

The rule above [billed twice](bugs/ended-just-before-a-snapshots-return.md) a lesson that was ended in the history's last 15 s. So a node notes each bill's room and end on its disk, before it sends it.
The note goes once the disk has a heartbeat 17 s later, from when the rule above holds alone. A process writes the notes that it finds into their rooms before its first heartbeat, and lost history is not billed again up to there. A note [from after the return](bugs/later-note-hides-a-lost-lesson.md) does not count.

It costs one small synced write before each bill, shared by bills that leave together. [A tester timed that](testers-of-noted-bills.md#the-wait-for-a-note). A disk that fails or takes over a second is not waited for, so [its bill can come twice](bugs/full-disk-bills-twice-after-a-snapshot.md). A bill that the receiver had not taken by the stop [is lost](bugs/undelivered-bill-lost-with-a-snapshot.md).

| Design, on paper | Why not |
| --- | --- |
| A window of 6 s for 15 | It is only narrower, and loses more lessons whose relays all died. |
| Each book notes that its lesson ended | A kill within 2 s of the bill comes before the note, and an owner may let go of the room sooner. |
| The notes ride in the heartbeat | Every node reads those, for good. A sender that starts first may not yet see that history was lost. |
| Late time takes the lesson's own ID, now that books have its number | Only the first of several books could. The others would still send further bills. |

## Options

Only the last was built.

| Design | Why not |
| --- | --- |
| Note each bill's spans in the archive, and subtract them. | It is exact, but the default cluster has no archive, and every bill would wait for one. |
| Keep billed spans on the relays' disks. | A book may return after weeks: about 4 MB a day on a full relay, by computation, with members' IDs that outlast their room. A late bill would have to ask every relay. |
| Compare revisions. | They grow past the old ones after the start, and etcd can bump them in a restore. |
| Send late time under the lesson's first ID. | The receiver drops it also when it is new. A lesson that began after the snapshot has no known ID. |
| Heartbeats | |

My first rule went by the lesson's end alone. On paper that lost a whole lesson whose ending the store had been slow to write, so a book that was kept to the end is believed.

## Costs and limits

- One more small write with each book, and one read for each node in 30 s. A relay's key is never deleted.
- Time from the lost history that only a dead relay had heard is not billed. The other disks cannot tell it from time that was.
- A visit that ended after the snapshot, in a lesson that still ran, is not billed: its span left the books once the store had it. A second model checked that against the code. It is a choice, and so [an open bug](bugs/ended-visit-lost-with-a-snapshot.md).
  Books could keep such spans until their lesson is billed. Each relay that has lost the room would then have to keep asking the store about it, in every lesson, for the sake of an operator who has chosen to discard confirmed writes. That was not built.
- If every disk that ran to the end is put back too, nothing shows the lost history. That is the twin, and [an assumption](../docs/promises.md#bills-recordings-and-reports).

## Evidence

`TestAReturnToASnapshotBillsEachSecondOnce` has 16 cases: the snapshot before or in the lesson, a dead owner or standby, who starts first, and a lesson that was billed or still ran. Without the rule, 7 billed 42 to 47 s for 30.

A model ran three nodes once with each build, with eight lessons of Go clients. Four began after the snapshot, and two still ran when all nodes were killed. Before, five were billed 13 s too long. With the rule the six that had ended were right to the second, and the other two were 2 and 4 s short, against 1 s before. That was not traced: a book is saved every 2 s, and late pieces of up to 3 s are not billed.
