# A room refused every named call after a fast clock was corrected

**State.** Fixed before any release had it.

**Found by.** A model tester, by reading. It was shown in the API's test rig, and not on real processes.

**How it showed.** After 16 changes under a clock that was 20 hours fast, a removal by the Go client failed for its whole minute with "the room no longer remembers".

**Cause.** A call counted as possibly forgotten unless it was later than the oldest change that the room remembers. That date was in the future, and only a new call could push it out.

**Fix.** While that date is in the future, a call of the last 2 s counts as new.

**Test.** `TestARoomTakesChangesOnceAFastClockIsCorrected` in `internal/control/api`.

**Cost.** A repeat could take effect again if 16 changes push its first try out within 2 s, and the oldest of them went by a fast clock.

**What failed.** Ignoring the date altogether was rejected, since a repeat of any age would then pass.
