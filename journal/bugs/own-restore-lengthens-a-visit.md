# A restore lengthened finished visits in rooms that it kept

**State:** fixed. No release has it: it came with the fix of [backups-drop-bills](backups-drop-bills.md).

**Found by:** a model tester of that fix.

**How it showed:** a backup was taken 9 s after two members' links went down. Their visits, which an outage had marked as estimated, ended with 17 s. Restoring that backup into the same store made them 27 s.

**Cause:** a backup extends each open visit to its own time. A restore took the longer of two estimates, though the room's owner had seen the visit end.

**Fix:** an estimated visit records whether a packet ended it. Such an end beats a guessed one, whichever of the store and the backup has it.
Visits that a952c4fe ended have no such mark. So, as a second rule, a store's own backup corrects no visit of a room that has not been restored since. The epoch shows that.

**Test:** `TestAnUnrecognisedBackupLengthensNoVisit` and `TestAStoresOwnBackupLengthensNoVisitWhoseEndTheRoomSaw` in `internal/store/room`.

**Cost:** one field in an estimated visit. Between two ends that are both guessed, or unmarked, the later still wins.

**What failed:** the second rule came first and alone. It asked which copy was later, which an unrecognised backup cannot say. On paper, going by the room's identity. A room keeps that if it is restored while its deletion is pending.
