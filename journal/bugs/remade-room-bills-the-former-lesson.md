# A room that is made again can bill its former lesson once more

**State:** fixed. Another model tester repeated it on real processes of f56a07b1, in 5 of 6 rooms, and that script now passes.

**Found by:** [a model tester](../last-check-of-0.7.md), on 71988638, with cuts of one node at a time.

**How it shows:** a room is deleted and made again under its ID while its first owner is cut off. The times are seconds of that round.

| Time | What happened |
| --- | --- |
| 84.5 to 86.3 | Three members join at relay 1. |
| 89.3 | Relay 1 is cut off, and relay 2 takes over. |
| 94.2 | The room is deleted. Its bill is right. |
| 98.7 | It is made again, and the three join at relay 3. |
| 99.4 | Relay 1 is back. |
| 103.2 to 105.1 | Relay 3 is cut off, and relay 1 takes over. The room is deleted again, with a right bill. |
| 122.6 | A `lesson.ended` with `"further": true` names the second lesson, and bills each member from their first join until 98.8 or 98.9. |

So 8 to 10 s of each member were billed twice, and 4.7 s were billed in which nobody was there.

**Cause:** `Lesson.Host` compared a `Mirror`'s epoch but not its room, and each new record counts epochs from 1. So a standby of the second room took a list from the first one's owner, and merged its spans.
The silence between the lessons was under 15 s, so each member's two spans became one. The standby's book then billed the part that no visit covered.

No log shows that call. The record points to it in three ways.

- The bill crosses the silence, so the first room's spans had no end. Only relay 1 had such spans, since the others saw the deletion.
- Relay 1 owned the second room at its end, and that bill was right. So its own lesson had dropped them, and a mirror is the only way to another relay's.
- Relay 1 heard its peers again at 98.65, just before the room was made, and the cut was wholly over only at 99.4. An owner calls a cold standby every second or two.

Billing a deleted room's late time only sent the bill. A room that had stayed would have sent the same.

**Fix:** what a relay has heard names its room's [`Life`](../lives.md), and counts for no other. A book's entry already did. Now a `Mirror` and a `Presence` do too.
The second was found by reading: an owner's write could read the next room's record, at the same epoch, before its lesson had it.
A mirror from release 0.6 is judged by the record that comes with it, and one from 0.7 counts from the life's start.

**Not chosen:** dropping spans from before a room's creation. The joined span would still bill the time from then to the first join, and the stale list would still end the standby's sessions.

**Tests:** `TestAStandbyTakesNothingFromTheOwnerOfAFormerRoom` in `internal/control/lesson`. Without the fix it bills from the first join in one room to the first in the next, as the record does.
`TestAnOwnersPresenceSpeaksOnlyForItsOwnRoom` is in `internal/control/cluster`.

**What failed:** nine runs of a script with these steps, on 15 rooms each. Four of them let the peers through before the store. A round with 21 such rooms and 11 cuts had no case either.
