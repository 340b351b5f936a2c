# Restores lost undelivered bills, repeated one, and skipped a room in silence

**State:** fixed. A backup that an earlier release wrote still gives a renamed room's events new IDs.

**Found by:** a model tester of the operator's tools, twice in two runs each.

**How it showed:** in three ways. With the receiver down, an hourly backup and a salvaged disk were both restored, and 7 of 14 events ever came. A room that was given another ID in the file, as `restore` advises, was billed under two IDs. And a store's own backup brought back nothing of a room that had been deleted and made again, and exited 0.

**Cause:** a batch's key had only its first event, so two backups of one room overwrote each other. An event's ID came from the room's ID in the file. And only another store's backup was searched for rooms whose IDs had been taken.

**Fix:** the key also has a sum of the batch. If two waiting batches end one lesson, only the exact bill is sent, or else the later estimate. A backup records the name from which its events' IDs come. Any restore names a room whose ID has been taken.

**Test:** `TestABatchReplacesNoOtherThatStartsAlike` in `internal/store`, `TestOfTwoRestoredBillsOfOneLessonOnlyTheTrueOneIsSent` in `internal/egress/events`, `TestASavedRoomKeepsItsEventsIDsUnderAnotherID` in `internal/store/room`, and `TestARestoreOfTheStoresOwnBackupNamesARoomThatWasMadeAgain` in `internal/control/api`.

**Cost:** events that both backups have may come twice. A restore also fails for a room that was made again on purpose, after restoring the rest.

**What failed:** in the tester's case the estimate still came first, and the exact bill after it. The receiver was back 2 s after the second restore, and a node then reads the backlog only every 5 s. With 8 s, only the exact bill came, in one run. That is [the open bug of a repeated bill](restore-shortens-bill.md): restore the latest backup first.
