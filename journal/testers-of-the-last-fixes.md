# A model reviewed the last fixes and changed tests

The reviewer was a model that had written none of it. It read 71988638, and ran three unit experiments on backups. It ran no cluster and no browser, so all else here is by reading.

## Changed tests

| Test | Weaker? |
| --- | --- |
| `delay.test.js` (25954f16) | Its bounds are the same, and the buffers must still grow. It no longer meets a worker that withholds late sound. |
| The helper in `behind_test.go` (e67bfd6d) | No. Its old cases keep 10 ms, the order and the count of frames. |
| `whip/clock_test.go` (a7643fd2) | No. Both old cases remain, and the third is added. |
| `TestABackupBillsTheLateTimeOfALessonThatHasEnded` (8b6954a4) | No. It asked for any event, and now for the bill's times. But it now supplies the two flags itself. |
| `wantWaiting` (4b2f28c1) | No. It lets one instant's work end, and allows no more time. |

**A gap:** with the line in `Store.Backup` that sets those flags removed, the tests of backups and rebuilds in `internal/store` and `internal/control/bills` still pass.

## Fixes

| Fix | A wrong answer? |
| --- | --- |
| A backup's late bills (8b6954a4) | **Yes, [twice or never](bugs/backup-groups-late-time-differently.md),** in four cases of four that were built for it. It should stay, since without it a rebuild bills none of that time. |
| No bill for 0.6's waits (ccc19bcb) | A true short gap from before the raise, in a lesson that runs through it, is no longer billed late. Its test calls `NameLessons` itself, and not through the store. |
| Reads during a recovery (6a538ecd) | Two suspicions, not reproduced. The API asks `LacksVisits` before `HasCompared`, so a read that stalls between them can miss the news. And a relay that was added in the lost history, and starts after that was noticed, holds up no read until its first heartbeat. |
| Messages after a reload (913a6fe5) | None found. |
| A WHIP source's reports (a7643fd2) | A stream that never reports is believed if the other does. If its timestamps stand still, it stays early. No such source is known. |
| Shares for radios (0017ebf6, cfc2bab5) | None found. A policer whose slight loss hits few members in each round passes for radios, and gets no share. |
