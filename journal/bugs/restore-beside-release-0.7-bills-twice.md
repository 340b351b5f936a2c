# While a relay runs 0.7, a deletion and a quick restore still bill twice

**State:** fixed if an upgraded node takes the deletion and answers 204. Otherwise it is open until every node is upgraded.

**Found by:** a tester (a model), on real processes, first in a random rolling upgrade.

**How it showed:** one of three relays ran 0.7. A room was backed up, deleted in mid-lesson 11 s later, and restored at once. Those 11 s came again in a further bill: in 6 of 6 rooms if the old node took the restore, and 5 of 6 if an upgraded one did. With all three upgraded, it was 0 of 6.

**Cause:** this is [release 0.7's own bug](restored-room-is-billed-twice.md). Its restore notes no `Began`, so upgraded relays take the restored room for the same life. And whoever restores, a standby of 0.7 bills its own book against the restored visits.

Both need the deleted room's record to be still there, since the restore then keeps its `Identity`. A deletion in mid-lesson was answered once the owner had billed, and left that record to the owner's next round.

**Fix:** the deleting node now removes it before it answers. Any restore then makes a new record, which no book of either release matches. The tester's script went from 6 of 6 rooms to 0 of 6, through either node.

**What stays open:** a deletion through a node of 0.7, or one that is pending or whose owner takes over a second. If the deleting node, the restoring one and the room's relays all run 0.7, no code of this release runs, so no fix is possible.
For the other cases a restore would have to change a pending record's `Identity`. Its former owners confirm by that, and its waiting events are named after it.

**Way round:** during an upgrade, wait a minute between deleting a room and restoring it. By reading, books have dropped that time by then.

**Cost:** none in writes, since the owner finds the record gone. The answer waits for that write.

**Tests:** `TestADeletionInMidLessonLeavesNoRecordOnceItsOwnerHasBilled` in `internal/control/cluster`. `TestARestoreByRelease07BillsNothingAgain` in `internal/store/room` is expected to fail.
