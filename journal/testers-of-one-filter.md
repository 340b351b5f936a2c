# A tester of the one filter

A model that had not written [the one filter](one-filter.md) or [videos as a cache](videos-as-a-cache.md) read them, and tried them on the unchanged programs. Nodes, recorders and Go clients were separate processes, with a directory or SeaweedFS as the archive. No browser took part.

## Finds

Each was wrong with its trigger, right without it, and right after its fix. Most were played once each way, since none depends on a race.

| What happened | Promise | In 0.7 too |
| --- | --- | --- |
| [A room's erasure in a backup, with no keys, voided the present archive's lessons](bugs/keyless-erasures-and-moves.md) at the next restore. | A move removes nothing. | Only the last report |
| [`--again` deleted what was recorded after an erasure](bugs/again-after-a-move.md), in an archive that had been moved that day. | A running lesson is recorded again. | No |
| [A restore brought back reports](bugs/keyless-erasures-and-moves.md) that were erased with no keys. | A move leaves out what was erased. | Not played |
| [An erasure with no keys during a move](bugs/keyless-erasures-and-moves.md) left the child in the new archive. | The same | Not played |
| [A deleted room's lesson took an earlier lesson's waits and refusals with it.](bugs/deleted-rooms-erasure-takes-earlier-events.md) | A lesson's erasure takes that lesson. | The refusals |

Four of the five are about the erasure with no keys. It is no job and has no number, so none of the rules for jobs covered it.

## What held

Each was played once, unless it says otherwise.

- Version 0.7 erased a room or a child in four running lessons, and a classmate afterwards. `--again` changed nothing, and the child kept what followed her erasure.
- Under Object Lock, a recorder of 0.7 handed a lesson to a new one after two members' erasures. Two runs of `--again` changed no track and no report.
- A tutor was made a student as the room's owner was killed, and again as it was paused. The next child's export neither showed nor played her, and had the other tutor throughout.
- Three muted children's programs stood still 2.5, 1 and 0 s before their erasures. No file named them afterwards, also when the owner was paused for 4 s.
- A new link played after the store was rebuilt from a backup that was older than the room's erasure.
- Fourteen settings files, with maps, lists of one, anchors and IPv6 addresses, were taken or refused alike by 0.7 and this release.

## Changed tests

Both are as strict as before.

- `TestAMembersCutGoesByEachRoleAtItsTimeAndOutlastsAFault` compares the exact spans that may be shown. They still leave out the first second, and now the fault too.
- `TestANoteHasItsJobAndNoMembersID` still compares the whole job, now with the time of the note's file.

## Leads

These come from reading, and were not run.

- A move into an archive in which a room was once erased with no keys leaves out that room's earlier lessons, and does not say so.
- A restore brings back the closing notes of an erased room's takes. They name nobody, and `--again` removes them.
- `--again` does not apply 0.6's dated notes to recordings that were copied back by hand.
- A recorder of 0.7 does not know the note that binds whole lessons. If it goes on in a session that the command did not see, readers hide the rest of that lesson.
- An erasure with no keys by a clock that is ahead dates the next session in the future.
- Links were not tried under faults again.
