# A raise of the cluster version renamed a lesson's leaves

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** a backup was taken in a lesson, just before the raise to version 4. Its restore repeated each `member.left` under a new `webhook-id`.

**Cause:** a leave is named by its visit's place below version 4, and by its member from then on. That changed in mid-lesson.

**Fix:** a lesson that began below version 4 keeps the earlier names to its end, by `Attendance.ByPlace`.

**Cost:** that one lesson keeps its finished visits in the record. A node of release 0.7 drops the mark, and then has the bug.

**Test:** `TestALeaveKeepsItsIDThroughARaiseOfTheVersion` in `internal/store/room`.
