# A model tested the notes of bills

It did not write [them](rollbacks.md#the-design-before). It ran b7ace648 as three separate processes with an external etcd, on four cores of a busy machine. Each run had three lessons of Go clients, and ended with a kill of all nodes and a return to a snapshot.

| Case | Result |
| --- | --- |
| The kill comes as the bills arrive | Each is billed once. |
| Syncs take 0.2 s | Each is billed once, 0.5 to 1 s after the end. Otherwise that takes 0.1 s. |
| Syncs take 3 s, or the disks are full | The bills come after 1.1 s and 0.2 s, and [again after the return](rollbacks.md#the-problem). Fixed since. |
| The receiver is down at the end | [No bill ever comes](rollbacks.md#the-problem). Fixed since. |
| A student leaves a lesson that runs on | [Their time since the snapshot is lost](rollbacks.md#the-problem). Fixed since. |
| After the return, a node restarts just after a room's next bill | [The lesson before was never billed](bugs/later-note-hides-a-lost-lesson.md). Fixed. |

## The wait for a note

`BenchmarkNoteBill` ran once for 5 s at each rate, on a virtual disk.

| Bills a second from one node | Median | 99th percentile | CPU |
| --- | --- | --- | --- |
| 20, a fortieth of the peak | 2 ms | 6 ms | 3% of a core |
| 810, all of the peak | 30 ms | 81 ms | A whole core |

Each write encodes all notes of the last 17 s, so a node that sends hundreds of bills a second would need a file that is appended to.
A frozen disk holds each of a sender's 448 shared places for a second, which allows that many bills a second, by computation.

## The edited tests

`TestALessonThatWasEndedJustBeforeAReturnToASnapshotIsBilledOnce` went from an expected failure to 32 exact cases. Its floor for the first bill had dropped by 2 s for all of them, and now does only if the owner dies.
The model of relays only gained the notes. The test of alerts reads one more page, and that of unmet scenarios has a reworded message.

## Leads

- The assumption that time which only a dead relay heard is not billed was not tested. [Two designs](rollbacks.md#options) that keep billed spans would close it, so it too is a choice. The ledger has since closed it, and [real processes show that](rollbacks.md#evidence).
- Not run: a second return, a return with a wrong clock, and a node that dies between two tries of a bill and loses its disk.
