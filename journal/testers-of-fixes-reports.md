# A model tester tries the fixes to reports and pages

It read the changes, and ran real nodes on loopback, with Go clients, Chromium and SeaweedFS.

## Found

| Fault | In version 0.5 |
| --- | --- |
| [A restart left both copies in one zone](bugs/handover-puts-a-report-in-one-zone.md) | Right |
| [A rolling restart overfilled disks](bugs/handover-overfills-a-disk.md) | Right |
| [An erasure hid a later move](bugs/erasure-hides-a-later-move.md) | Right |
| [An older partner's copy hid the waiting room](bugs/older-partner-hides-the-waiting-room.md) | It never stated that time |
| [A deleted room stopped the example's bills](bugs/deleted-room-stops-the-examples-bills.md) | It billed nothing at a stop |

Each showed in one run on real processes, and then in a test. All are fixed.

## What held

- A partial upgrade and a rollback of five nodes, in twelve lessons. Old and new nodes both read whole reports, erased them, and served the path in `report.ready`.
- A bucket that keeps versions: erasures by the API and by both commands, one in a running lesson, and one that failed while the bucket hung and was repeated. A relay stopped during that hang in 8 s, and lost nothing. A report of 33 days expired, and one of 29 stayed.
- An erasure with no quorum failed, and still erased the living disks.
- The classroom: a camera switched off while the lobby waits for its answer, a join and a leave in that time, bad links, a lowered hand through a reload, and the check for a waiting student.
- The new browser tests of the class, the example's stop and the operator's page, three copies at once.

## Leads, from reading alone

- The store keeps each erasure for `report-days` and two more, with no bound, and each starting node goes through all. A backend that erases every lesson would make millions.
- Only a process that has seen a postdated note before its time counts it from when it was made. After that time and a restart, it would void the lessons in between. The store's list has no such rule, which matters in a cluster of one. [Since fixed](bugs/postdated-erasure-voids-later-lessons.md).
- `isCovered` goes by a part's first and last entry. A partner that was replaced for under 20 s has a hole there, and would still count as a replica.
- The lobby asks once whether the lesson is recorded. If no node can read the room then, it says nothing, and its test would fail.
- `sends_video` in a report is now false while nobody shows that picture, which the manual does not say.
