# A clock that was set back let spooled files outlast an erasure

**State:** Fixed.

**Found by:** the model that fixed [postdated erasures](postdated-erasure-voids-later-lessons.md), as that fix's cost. A model tester reproduced it with files whose dates it set.

**How it showed:** a file waited in a spool, its room was erased, and the machine's clock went back by an hour. The file then reached the archive.

**Cause:** the note counted from its witness, which has the clock's new time. The spooled file kept its date by the old time, and so seemed to follow the erasure.

**Fix:** a spool ignores the witness's date. It still corrects a note that is ahead of its own file's date.
That cost a later lesson its spooled files. So a recorder now follows the witness for a file that it has spooled itself, if its monotonic clock shows that the clock has not been set since.

**Test:** see the end.

**Cost:** until that clock reaches the erasure's time again, a later lesson of the room still loses its spooled files if their recorder restarts, if the archive was down from before the lesson, or if they wait until the clock has caught up.

**What failed:** voiding only the files that are dated in the future was ruled out by reasoning. It misses a spool that is emptied after the clock has caught up.
Dating a spooled file just after the erasure would outlast a restart, but a second erasure by the earlier clock would then spare it. A list of the notes that a session had seen is empty if the archive was down.

**How it ended.** [Jobs](../erasures.md) go by numbers, and `erase` with no cluster leaves no date. The test is `TestNoClockDecidesWhichSpooledLessonAnErasureTakes` in `internal/egress/recording`.
