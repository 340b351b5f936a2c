# A tester of rooms' lives and stamps

A model tested [a room's lives](lives.md) and [a visit's lesson, role and booking](visits.md) for about 20 minutes, and then mended what it had found.
It used three or four nodes as separate processes in network namespaces, and Go clients. A receiver added up every `lesson.ended` and dropped repeated IDs. A checker compared that with the clients' own times and the backend's own calls.

## Random rounds

A backend used 10 to 14 permanent rooms for about two minutes. It ended, deleted, remade, backed up, restored and rebooked them, and changed roles, hours and the waiting room.

| Faults | Visits | Deletions | Restores | Result |
| --- | --- | --- | --- | --- |
| None | 180 | 61 | 31 | Right |
| None; one call often changed booking, roles and waiting together | 173 | 0 | 0 | Right |
| Such calls, with a cut from the store, two outages and a pause | 118 | 0 | 0 | Right. Every lesson had its first bill. |
| Cuts, one with the class, and a pause | 164 | 61 | 37 | A lesson that nobody began, with an empty report |
| Kills, SIGTERM, and a kill of all | 176 | 67 | 41 | Right. One false doubt, from a crash 0.7 s after a deletion. |
| Four nodes: cuts with the class, kills and an outage | 140 | 42 | 32 | Five holes in reports, and a sound page taken for damaged |
| Cuts, a drain, and a receiver that was down | 221 | 78 | 39 | Right. False doubts in one room. |
| Kills, a pause, a cut and SIGTERM | 249 | 104 | 58 | Right. False doubts in two rooms. |
| Upgrades from 0.7 and rollbacks, nine in all | 138 | 37 | 29 | Right. 22 doubts of deleted rooms. |
| The same, with kills and a pause | 198 | 65 | 41 | 4 s billed twice, and three doubts |
| After the first fixes: four cuts with the class | 119 | 35 | 22 | Right, and no doubt |
| After all fixes: cuts, kills and pauses, drawn at random | 145 | 59 | 40 | Right, and no doubt |

The checker also complained of three things that are right: a further bill that adjoins the first, a restored visit that ends at its backup, and a lesson of one packet between an admission and a leave.

## Finds

| Find | State |
| --- | --- |
| [A pending call dropped 15 s of heard time, and began a lesson](bugs/pending-call-drops-heard-time.md) | Fixed |
| [An ordinary deletion raised the alert, with no fault](bugs/ordinary-deletion-raises-doubt.md) | Fixed |
| [A cut left a hole in a report](bugs/cut-leaves-a-hole-in-a-report.md) | Fixed, but for someone who is alone |
| [A deletion and a quick restore bill twice beside release 0.7](bugs/restore-beside-release-0.7-bills-twice.md) | Open |

It also mended the model's [time that crosses an end](bugs/late-time-crosses-an-end.md). The model's seeds 20,000 to 20,999 then failed only in 20,213 and 20,367, as they do without these changes.

## What held

- **A power cut of four nodes, of which one never returned,** also after 30 s without a quorum. All 16 rooms were billed to within 2.5 s before that relay was forgotten. Half were deleted, with no doubt.
- **An owner that was killed or stopped** 0 to 19 s after a leave, an `end` or a deletion. All 20 rooms were right, with no doubt.
- **Deletions, re-creations and restores while the owner was cut off with its class.** Nothing came twice in 24 rooms, and no time went to the next life.
- **Three bookings of a recorded room with an assistant,** with and without kills. All 36 lessons had their own bill and `recording.ready`.

## Checks of changed tests

The case of [the late heartbeat](bugs/heartbeat-goes-back.md) demanded that the heartbeat go back. Leaving out that demand is right, but less strict: nothing then shows that a late copy arrived.
The tester's version demands that the write reaches etcd after a later heartbeat, and fails if the heartbeat moves or a node warns. Release 0.7 fails it, with 12.6 s of 43.4 billed. This code passes.

| Changed test | Judgement |
| --- | --- |
| A lesson that never ends; late time in a backup; the slow receiver; a recorder's session | Stricter |
| A lesson's report by its stored period | As strict, for the new rule |
| The three that demanded a split at a restart | They demanded the bug. The new ones check both sides of 15 s. |
| A quick return to a snapshot | **Weaker.** With no disk to show the return, 0.7 gave a newcomer a new ID, and that is now expected to fail. It is the price of one bill through a restart, and [is listed](bugs/snapshot-reuses-bill-id.md). |
| The model's judge passes a `Void` visit after its lesson's end | Slightly weaker, since it trusts the product's flag. Such a visit must still have no length. |

## Leads

- A bill gives a member the role of their last visit. Someone who was a student for an hour and then an observer for a second is an observer in it, and no event tells the visits apart.
- A crash within 2 s of a deletion raises the alert for time that was billed, once from the disk and once from the stored book. An application that deletes every room may see that at most crashes of a busy relay.
- A rolling upgrade raises it for rooms that 0.7 has just deleted, up to two minutes later.
- By reading: after a lesson is split at 200 visits, a tutor's one span reaches back into a page. A deletion at its end may doubt that part.
- A class that is cut off with its relay for 30 s is billed whole, but as two lessons.
- Not tried: browsers, an external etcd under this backend, wrong clocks, and what the recordings hold.
