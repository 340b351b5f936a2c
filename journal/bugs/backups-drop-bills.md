# A backup or a restore dropped bills, and reported success

**State:** fixed, except for [a bill that is repeated shorter](restore-shortens-bill.md). a952c4fe has it. That release's `backup` command is [no longer supported](../old-programs.md), and replacing it is an upgrade step. It drops the backlog even at an upgraded node. A node could only make that command fail, and so leave its user with no new backup at all.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** in five ways. A restore into a cluster of version 1 dropped all attendance. A node of an earlier release answered a backup without past lessons. No backup had the backlog of events. `--from-disk` kept only each room's last lesson, and billed an open visit as 0 s. And a restore kept only 8,000 visits of a room, or none if the room existed.

**Cause:** each path copied what it knew of, and nothing checked that against what the store held. `--from-disk` had a reader of its own.

**Fix:** one reader (`internal/store/backup.go`) gives rooms, attendance and backlog, from a store or a disk. A page states its program's version, and the command takes an older one's for incomplete. A restore refuses a page that the cluster cannot keep. It adds missing visits to a room that exists, corrects those of which the backup knows more, and names a room whose ID another has taken.
While lessons run, their owners write the time to one key every 2 s. `--from-disk` ends open visits when the next write was due.

**Test:** the tests in `cmd/brightrelay/bills_test.go`, one of which opens a disk and a backup that a952c4fe wrote. `TestBackupsOfOneLessonGiveItsTrueVisitsInAnyOrder` in `internal/store/room`, and `TestADiskShowsUntilWhenItsLessonRanAndAQuickRestartKeepsIt` in `internal/node`.

**Cost:** while lessons run, each owner reads the store every 2 s, and the cluster writes about once a second at most. Earlier releases refuse a backup that has a backlog.
A disk of a952c4fe has no such key. Its open visits end, as estimates, 2 s after the last write to any room.

**What failed:** on paper, ending visits at the date of the disk's files. A member outlives its quorum, and a copy has new dates.
