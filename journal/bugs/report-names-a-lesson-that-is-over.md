# A report's entries named a lesson that was over

**State:** fixed. Parts that release 0.7 wrote keep their names, and a read by period shows them rightly.

**Found by:** a tester (a model), on f56a07b1.

**How it showed:**

- While the store had no quorum, a class left and came back 20 s later. Two lessons were billed. The second's report was empty, and the first's had both.
- With no fault, an observer or the next student came 5 s after the class had left. The report of that lesson of 8 s grew for as long as they stayed.

**Cause:** a relay stamped each entry with the record's lesson, or else with the connection's last. The record cannot change without the store, and a reader goes by the stamp.

**Fix:** the owner stamps a lesson only while that runs by its own hearing, which `lessonAfter` tells without the store. Any other sample names none, and so is read and erased by the lessons' stored times. `?lesson=ID` now looks those up for every lesson, not only for one from before cluster version 4.

**Tests:** `TestNoEntryNamesALessonThatHasLapsed` in `internal/control/lesson`, and `TestALessonsReportGoesByItsStoredPeriod` in `internal/control/api`.

**Cost:** one `Observe` in memory for each join, and every 2 s for each lesson. A read by ID alone reads the room's last visits, for a second at most. Once the room is deleted there are none, so a lesson that lay wholly in an outage then needs the path of its `report.ready`, which has the times.

**What was not chosen:**

- Stamping the lesson that the relay foresees. Another relay's book can move that lesson's start, and the entries would then name one that never existed.
- Cutting a report at its lesson's stored end. A relay that is cut off goes on with the lesson, and that time is stored only later, or never if its book is lost. Its samples explain just the lessons that people ask about.
