# A model tested the ledger

A model that had not written [the ledger](rollbacks.md) tested it at 8bc357ae, with separate processes on four crowded cores.

## Finds

All are fixed, each with a test that failed before.

| Find | Cause | Fix |
| --- | --- | --- |
| A room was deleted in mid-lesson and restored at once. Two of three rooms were billed twice, and none with a `PUT` instead. The audit's seed 1 had shown it as two bodies under one ID. | The record outlasts a deletion until its relays let go. A restore gave it the same identity and date, and none of its visits, so the books passed for late time. | No time from before `Attendance.Reopened` is billed late. |
| After a return to a snapshot, two idle relays of five started first. A lesson of 46 s was billed 4 s. With the owner first, it was right. | A relay with no book writes no heartbeat, so its disk showed nothing, though it had not gone back. | It notes the latest heartbeat of the others, which it reads anyway. Writing its own would keep an idle store writing. |
| Seed 2,420 of the model left a short gap unbilled, after a late visit and before a stored one. It could be 15 s. | A gap is filled only after a visit that has a lesson, and a late one gets that last. | `AddLate` looks again once it has added one. That billed a wait which ends with an admission, so such a visit is now marked. |
| `busy-rooms-stop-restore` timed out. With 10,000 visits in a room, its writes stalled for over a minute, and each relay used a core. | Past 256 spans, a book joins them into one. Judging that cost the square of its visits, overran the deadline, and began again. | A span is held only against its member's visits, and a long run of those counts as one. |

The last took two steps. Leaving out other members' visits cut `AddLate` from 3.5 to 0.9 s of CPU in 15 s, and the stall came all the same. With runs joined, each 250 changes of four rooms take 8 to 13 s up to 20,000 visits.

## What was right

| Case | Result |
| --- | --- |
| Four rooms for 2 minutes, with reloads, crashes of clients and the waiting room, while nodes are killed, paused and stopped. Three runs, one with a return to a snapshot. | No second twice, unheard or lost. Bills, attendance and two adjoining periods have the same sum. Each lesson has one first bill, and each ID one body. The checker excuses about 10 s around each fault. Its one alarm was the rig's own: an admission was sent while all nodes were down, so that member rightly went on waiting. |
| A return with 10,000 lessons in the ledgers, multiplied from a real one. A quarter of their rooms are in the snapshot, and half of the bills were never tried. | All are billed once, with their metadata, 92 s after the start. Other writes took up to 0.3 s. |
| A return with two recorded lessons, a member's erasure on each side of it, and one relay down. | The bill comes once that relay is forgotten, and its return adds nothing. No file of the archive has an erased member's track or name, and classmates keep theirs. |
| The 18 scripts of what was open in 0.6 | All right. |
| `refused-events-stop-bills`, with `/v1/takes` and 300 s to store its events | Right. Behind 128,000 refused events, the bills took about 75 s of the 90 allowed. |
| The audit's seed 1 | `events` is clean. The round failed `unrepaired` twice, beside other runs on the same cores. |

No test that changed with the ledger is weaker. The three expected failures became plain tests, and the model's judge gained a check.

## The assumption

The argument holds: a node with no file from after the snapshot reads the same bytes as after a power cut. etcd's cluster ID does not help, since a copied directory keeps it.
But the code assumed more than the manual said, which is the second find. What remains is a stop within about 40 s of the snapshot, when an idle relay has yet to write such a file.

## Leads

- By reading, time that only a cut-off relay heard was dropped if its room was deleted and then made anew or restored before that relay returned. [That is fixed](bugs/late-time-of-a-deleted-room.md).
- While a recovery waited for a relay, `attendance` and `lessons` answered without the suspended lesson, and did not say so. [That is fixed too](bugs/reads-during-a-recovery.md).
- Not tried: a browser, S3, wrong clocks, cuts of the network outside the audit, and an upgrade from 0.6.
