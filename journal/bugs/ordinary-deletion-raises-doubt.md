# An ordinary deletion raised `AttendanceInDoubt`

**State:** fixed. No release had it.

**Found by:** a tester (a model), on real processes, in random rounds.

**How it showed:**

- With no fault, a lesson was ended, the tutor was back within 2 s, and the room was deleted 3 s later. In 4 of 4 rooms every visit of the first lesson was logged as `heard time may be in no bill`, though it was billed. With 4 s between the lessons, none was.
- Once, a relay offered late time in the very moment of a deletion. It logged that a page was damaged, and gave up that time.

**Cause:** the next lesson moves the last one's visits to a page. If the owner's book has not seen them in the record by then, only its offer 16 s later settles them. The deletion took the pages first, and left no [remains](../lives.md).
In the second case the offer had read the record, and then found its pages gone. It wrote nothing, so no conflict made it try again.

**Fix:** a life also leaves remains if a page has a visit from its last 90 s. A change that misses a page checks whether its room is still there, and fails as unavailable if not. The next offer goes to the remains.

**Cost:** a read of pages and a put, for a room that is deleted within 90 s of the visits of a lesson before its last.

**Tests:** `TestADeletionKeepsTheVisitsThatHaveJustLeftTheRecord` in `internal/store/room`, and `TestAChangeThatCrossesADeletionTakesNoPageForDamaged` in `internal/store`.
