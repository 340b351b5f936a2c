# While a relay runs 0.7, a deletion and a quick restore still bill twice

**State:** open until every node is upgraded.

**Found by:** a tester (a model), on real processes, first in a random rolling upgrade.

**How it showed:** one of three relays ran 0.7. A room was backed up, deleted in mid-lesson 11 s later, and restored at once. Those 11 s came again in a further bill: in 6 of 6 rooms if the old node took the restore, and 5 of 6 if an upgraded one did. With all three upgraded, it was 0 of 6.

**Cause:** this is [release 0.7's own bug](restored-room-is-billed-twice.md). Its restore notes no `Began`, so upgraded relays take the restored room for the same life. And whoever restores, a standby of 0.7 bills its own book against the restored visits.

**Fix:** none was built. An upgraded relay could tell such a restore by its members' new incarnations, but that would not stop the old standby. Only another `Identity` or `Created` would, and a pending deletion and a restore in parts depend on those.

**Way round:** during an upgrade, wait a minute between deleting a room and restoring it. By reading, books have dropped that time by then.

**Test:** `TestARestoreByRelease07BillsNothingAgain` in `internal/store/room` is expected to fail.
