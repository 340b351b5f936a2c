# A change before a restore kept a room from coming back, in silence

**State:** fixed. a952c4fe has it.

**Found by:** a model tester.

**How it showed:** in a rebuild, the application set a room's hours before the restore. That made an empty room, and `restore` reported it as kept. Separately, a restore that had shrunk its pages counted some of its own rooms as kept.

**To repeat it:**

- Back up a room with members and rules. Stop all nodes, move their stores away, and start them. Set the room's `closes` with `PUT`, as a running application would. Then restore.
- Restore 5,000 rooms of 90 visits each. Once room 400 is stored, pause two of three nodes for 14 s.

**Cause:** a room was kept by its ID alone. And a page could span two of the runs by which a restore knows its own rooms.

**Fix:** `restore` names such a room and fails, and still sends its events. The manual says to hold the application's calls. No page spans two runs.

**Test:** `TestALaterBackupCorrectsAVisitAndAHalfRestoredRoomSaysSo` and `TestARoomKeepsItsRunWhenThePagesShrink` in `cmd/brightrelay`.

**Cost:** restoring another store's old backup also fails, after all else is done, if a room with attendance was rightly deleted and made again since.

**What failed:** on paper, replacing the new room. That would undo an acknowledged change.
