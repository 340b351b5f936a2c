# Testing the fixes for first packets and raft's streams

A model tested these fixes at 686afa0a, and the last two at d73e8dc0. It found no regression, and changed no code.
The host took up to half of the CPU, and other tests shared the cores.

## What was run

| Fix | Cases | Result |
| --- | --- | --- |
| [A write overtakes a first packet](bugs/visit-after-a-failed-join-unbilled.md) | 8 tutors whose first join failed | None was billed short. |
| The same | 917 visits in 240 bills, from [four rounds of faults](last-check-of-the-promises.md) | No two of one member overlapped. |
| [Attendance is read in pieces](bugs/backup-of-large-rooms-times-out.md) | 130 readings of rooms with 2 to 60,000 visits: by the API, by backups while nodes were paused, from a disk, and after a rebuild | All were whole. |
| The same | 17 readings of a room with 15 to 22 real lessons, which passes the end of the first piece | All agreed with the bills. |
| Raft's answers by a stream | 11 pauses of the leader, of 4 to 7 s | It was ready within 1.2 s. |
| The same | 20 cuts between all members, of 12 to 23 s | A write came within 1.6 s. |
| The same | A rolling upgrade from a952c4fe, with 55 lessons | It was right. The longest gap was 2.3 s. |
| [Large replies to large probes](bugs/narrow-uplink-stops-messages.md) | Four Go clients: on a plain link, with 15% loss, with a narrow uplink, and with no UDP. Three runs, and two more on relays of a952c4fe. | Only the last two used TURN. All 20 messages of 8 kB succeeded. |
| [The rows under People](bugs/people-rows-move.md) | One click in Chromium, 0.4 s after a reload | It unlocked nobody. |

In one run with large probes, all four clients reconnected once. That was not traced.

Another 23 earlier cases on attendance and backups were played again, and 22 were right. The other is [the known issue of a backup from mid-lesson](bugs/restore-shortens-bill.md).

The seeded test of bills was also run with overtaken packets, frequent writes and stranded rooms, for 30,000 seeds, with and without the fix.
Over 3 s went unbilled for 181 seeds before, and for 2 after. Visits overlapped for 27 seeds with either code. Both kinds are under the leads.

## What was only read

- [The wait for a lock](bugs/thaw-ends-the-node.md), [members whose stays were paged](bugs/new-lesson-forgets-who-is-away.md) and [the SDK's signs of life](bugs/pause-passes-for-a-fault.md). Their tests in virtual time pass. None was provoked on real processes or in a browser.
- The backup of 5,000 rooms was not played, since it needs idle cores.

## The tests

- `TestAnAnswerByAStreamLetsTheEntriesGoAgain` passed 408 of 408 runs under the race detector, six at once.
- `TestWhoGetsAMessageAndWhatItsSenderIsTold` and `TestAPathIsNarrowOnlyIfItDropsLargePacketsAlone` each gained a case, and are as strict as before.
- `TestYearsOfAttendanceSurviveABackupAndItsRestore` checks the same visits, and now reads every page of the backup. It repeats a call that times out, which is weaker. At d73e8dc0 it reports such a repeat.
- The edits of the browsers' tests were not checked here.

## Leads

The first two were seen only in virtual time, and 7312fad7 has them too.

- A room's relays are all cut off for 15 minutes, so its lesson ends with an estimate. If another relay's late visit then moves that lesson to a page before the owner has written, the owner bills the estimated time again.
  The owner writes what it knows before any join, so a join does not do that.
- If a write overtakes a member's only packet and they then fall silent, up to 15 s of that silence is not billed.
- A stop of all nodes that is too short to end the visits was billed 16.7 s, as an estimate. [The known issue](bugs/absence-in-an-outage-is-billed.md) says up to 15 s, and names only an outage of the store.
