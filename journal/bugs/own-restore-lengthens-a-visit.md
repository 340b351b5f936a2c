# A restore lengthened finished visits in rooms that it kept

**State:** fixed for a store's own backup, and open for the cases under Cost. No release has it: it came with the fix of [backups-drop-bills](backups-drop-bills.md).

**Found by:** a model tester of that fix.

**How it showed:** a backup was taken 9 s after two members' links went down. Their visits, which an outage had marked as estimated, ended with 17 s. Restoring that backup into the same store made them 27 s.

**Cause:** a backup extends each open visit to its own time. A restore took the longer of two estimates, though the room's owner had seen the visit end.

**Fix:** a store's own backup corrects no visit of a room that has not been restored since. The epoch shows that.

**Test:** `TestAStoresOwnBackupLengthensNoVisitWhoseEndTheRoomSaw` in `internal/store/room`. `TestAnUnrecognisedBackupLengthensNoVisit` is expected to fail.

**Cost:** none. The longer estimate still wins for a backup that the store does not recognise, as the store may be a snapshot, and in a room that has been restored or has gone 1,000 epochs further.

**What failed:** on paper, going by the room's identity. A room keeps that if it is restored while its deletion is pending.
