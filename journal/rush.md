# What a lesson costs the store in a rush

## Problem

[etcd's one applying thread](store-load.md) limits how many lessons can begin and end each second. A pair made seven writes: its creation, two joins, a change of standby, the leave, the closing and the deletion.
The target was twice 9cdb8be's whole lessons a second, with 300,000 rooms, 400 relays, events on, and changes within 100 ms at p99. **It is missed: the gain is 1.3 times.** [Commits in the background](applying-thread.md) later made that 1.5.

`BenchmarkLessons` makes each lesson's calls. At first a write cost that thread 153 µs. By a profile, 29% of it was finding keys in the index, 21% comparisons, 11% decoding and 10% waking watches. The parts overlap.

## What changed

| Change | By itself |
| --- | --- |
| The owner chooses a new lesson's standbys by their shares, and shares may differ by the largest room. | One write and five keys fewer in 60 lessons of 100: see below. |
| A room with no client and no former owner is deleted in the write that closes it. No relay had to confirm that closing. | One write, five keys and one read through the quorum fewer. |
| A lone room's write is not nested, and a write does not read the label that it has compared. | One comparison and one read fewer. Not timed alone. |
| A member decides comparisons from etcd's index, and refuses those that need a value. | Comparisons fell from 21% of the thread to 8%, in profiles of stores of different sizes. |

No stored layout changed, so nothing is migrated.

Changes of standby in the cluster's simulator, with 10 relays and 3,977 lessons that begin within 15 s, on one seed:

| First choice | Shares may differ by a quarter | Or by the largest room |
| --- | --- | --- |
| A hash of the room | 2,421 | 1,079 |
| By the owner's shares | 805 | **31** |

A class of eight is 56 streams, so under the old tolerance each one drove pairs off its standbys.

## Result

32 EPYC cores, in turn, three runs each. Steps lasted 3 s, and were a seventh apart. 9cdb8be has no events, and ran with `-standby-changes 60` against 1, both from the table above.

| | 9cdb8be | Now, with events |
| --- | --- | --- |
| Lessons a second within the target | 580; 508; 508 | 662; 662; 662 |
| A change's p99 at 580 a second, ms | 73; 142; 226 | 28; 44; 31 |
| The applying thread at about 360 a second, ms a second | 434; 506; 503 | 311; 372; 364 |

Events take some of the gain back. Every copy of the record is larger, and a deleted room leaves one more key to write and to drop. The benchmark keeps all of a lesson's events in its record, which is the dearer case.
But it deletes each room at once, and one that stays makes a further write to end its lesson. The runs avoid a member's first check of its disk, and end before the first compaction.
A run whose steps met that check had a p99 of 202 ms at 525 a second on 9cdb8be.

## Not built

| Option | Why |
| --- | --- |
| Leave the standbys' copies alone on a later join | It saves two keys of 25. A drain, a complaint, a forget and the deletion of a damaged room all trust those copies. |
| No receipt for a join | It is the cheapest key, and `Update` would no longer take effect at most once. |
| A hash table before etcd's index | Its interface has private types. |

Copies are now 12 of a lesson's 25 keys, and each goes to two watch streams. Next, leave attendance and events out of the standbys' copies, and time the database's commits, which sync twice on the applying thread for every 2,000 keys.

## Checks to an unheard person

The owner and both standbys each sent a check every 40 ms for as long as a silence lasted. Standbys now slow to 120 ms after a second of reports, and the owner after 1.75 s of silence: 25 a second where there were 75.
Only a proof that begins that late is slower, at 840 ms against 280. Slowing the owner alone was rejected on paper, since a standby would then collect its seven replies while the owner had two or three tries.

## Rehearsals of `peak`

- **A fourteenth, on 40 relays and 32 cores,** as `peak-faults` with 5,288 people, had no verdict. The one load generator ran out of file descriptors, and fell 280 ms behind. No join failed, four promises held, and rooms moved 1,183 times.
  But joins took 25 s at p99, and 279 of 19,528 checks of resume failed, at up to 8 s. Those listed were at the pause and the cut of the store's leader. Missing sockets would explain that, and it is not proved. This size needs two generators.
- **`tools/rig/rehearse-peak`,** with eight relays and 1/500, passed its one run on four cores: all eight faults, and a worst resume of 985 ms.
  A run on two cores had no verdict, since the generators fell 1.6 s behind. Resumes there took up to 8 s.
- **`rehearse-peak` on 40 relays** passed once at 1/56, with 1,335 people and a worst resume of 1.3 s. At 1/14 its one run collapsed before the first fault: the generators fell 10 s behind, and 3,954 of 5,296 joins failed.
  The host withheld much CPU. But the relays also sent 180 packets a second to each person, against 29 in the smaller run, so they may add to an overload.

[The whole peak](whole-peak.md) goes on from here.
