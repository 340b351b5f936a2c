# Files that were on their way survived an erasure

**State:** fixed.

**Found by:** a model-run outside test of recordings.

**How it showed:** a room was deleted and erased at once, and each member's last 2 s stayed. An erased recording was also announced, and listed as an empty one.

**Cause:** only the spool looked for an erasure, and by the time at which a file was spooled. A direct write never looked.

**Fix:** every write goes through one ledger, which looks afterwards and removes what was captured before the erasure. Whoever announces a take does so again, in case its recorder died in between. A take with no media gets no event.
A note that is ahead of both the recorder's clock and the archive's counts from when it was made, so an operator's fast clock voids no later lesson.

**Test:** `TestRecordingsMatchAModelThroughFaults` in `internal/egress/recording`. `TestNoClockDecidesWhichSpooledLessonAnErasureTakes` there too.

**Cost:** one listing for each lesson and 2 s. Such a file can be read for about 2 s before it goes.

**What failed:** nothing.
