# A restored room's late time continued a restored visit

**State:** fixed

**Found by:** the [model of bills](../model-of-bills.md), in 1 of 1,500 seeds. Real processes have not shown it.

**How it showed:** a room was backed up in mid-lesson, deleted and restored within seconds. A student joined again, and their relay was cut off. The further bill began where the backup's visit ended, so the seconds between the backup and the deletion came twice. It also named the deleted room's lesson.

**Cause:** late time bridges a short gap after a finished visit, and goes to a lesson that ended under 15 s before. Both looked at restored visits too.

**Fix:** late time continues no visit, and joins no lesson, that ended before the room's life began.

**Test:** `TestLateTimeOfARestoredRoomContinuesNoRestoredVisit` in `internal/store/room`.

**Cost:** none.
