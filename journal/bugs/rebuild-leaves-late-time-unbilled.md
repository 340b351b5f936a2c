# After a rebuild, a finished lesson's late time was in no bill

**State:** fixed.

**Found by:** [a model tester](../testers-of-remains-and-reloads.md), on real processes.

**How it showed:** a relay was cut off with two members for 30 s, and then died. The lesson ended elsewhere. The store was rebuilt before that relay returned, with its `book` given to `backup --from-disk`.
The room's attendance then had 45 s for the tutor, and its bills 13 s. A deleted room's late time was lost altogether.

**Cause:** `ForBackup` added late time to a record whose `Outbox.On` and `Attendance.Named` are off between lessons, since only a change in the store sets them. So the visits got no event and no lesson. And no backup read `remains/`.

**Fix:** a backup bills the books as the store would, by the same code and so under the same IDs. It sets both flags as a change does. It judges the books against `remains/` too, and puts those bills in its backlog.

| Option | Why not |
| --- | --- |
| Save the remains, and let the returning relay bill | That relay may never return. And saved remains do not show what their store went on to bill. |
| Tell from a disk's record whether its room has events | A restored room has visits and no event yet, so a bill could be lost. |

**Cost:** a disk does not say whether its cluster had a webhook, so `--from-disk` always makes these events. With no webhook they wait in the backlog. Each backup reads `remains/` once, which was not timed.

**On real processes,** with six rooms that were kept, deleted, made anew, restored, restored and deleted again, or erased and deleted. Each row is one run, and the figures are those of the twelve cut-off members.

| Run | Billed of about 39 s |
| --- | --- |
| A rebuild, before the fix | 8 to 9 s |
| A rebuild | All, once |
| A rebuild, where the relay was killed under its members and never forgotten | All but the last 0.9 s, as an estimate |
| No rebuild | All, once |

**[What it left, until a later fix](backup-groups-late-time-differently.md):** an ordinary backup that is taken in the seconds between a book's arrival and its bill. If the store then groups that time differently, the two bills have different IDs, as they could before in a running lesson.

**Tests:** `TestABackupBillsTheLateTimeOfALessonThatHasEnded` in `internal/store/room`, and `TestARebuildBillsLateTimeOnceAndAsTheStoreWould` in `internal/control/bills`.
