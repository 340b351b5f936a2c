# A move spread an erasure with no keys too far, or not far enough

**State:** fixed.

**Found by:** a model tester, of [the one filter](../one-filter.md).

**How it showed:** in three ways.

1. A room was erased in a backup. `archive move BACKUP PRESENT` then hid all its lessons in the present archive, and `recordings erase --again` deleted them. Version 0.7 lost only the last lesson's report that way.
2. A room with three lessons was erased in the present archive. The same move brought back the first two reports, and the API showed the child.
3. A room was erased in `FROM` after the move had copied it, and before the switch. `TO` kept the child's files.

**Cause:** a move copied every such note from any archive, and applied none to what the target already had. A note about reports bound only the one lesson that it named.

**Fix:** such a note belongs to one archive.

- It is copied only from the cluster's archive. A backup has the same ID, so where both sides have that, the named location decides.
- Notes that stay behind still filter their own archive's files.
- A move copies the notes again just before the switch, and ends by applying the target's to each room that has one.
- A note about reports binds the earlier lessons too. Parts that name no lesson are bound up to the last one that the command saw, which trusts no clock.

**Test:** `TestClearingABackupTakesNothingFromThePresentArchive` and `TestClearingTheArchiveWhileItMovesTakesWhatHasBeenCopied` in `internal/egress/recording`, and `TestNoReportOfARoomThatWasClearedComesBackFromABackup` in `internal/egress/report`.

**Cost:** a move lists the notes twice more. A restore lists a room's notes in both archives for each folder, and does not bring back a note of this kind that the present archive has lost.
