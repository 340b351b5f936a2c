# A bill waited for relays that were dead

**State:** Fixed.

**Found by:** a model tester of fixes.

**How it showed:** all of a room's relays were cut off for 17 minutes. [The sweep](lesson-never-billed.md) ended its lesson, but no `lesson.ended` came until they were back. Nor did the undelivered events of a room whose relays had all died.

**Cause:** only the owner delivers the events in a room's record, and they move to the backlog only when it has none. A dead owner stays in the record until it is forgotten, or someone joins.

**Fix:** the sweep moves the events of a room with no live relay to the backlog.

**Test:** `TestTheBillOfAStrandedLessonDoesNotWaitForItsDeadOwner` in `internal/store/room`.

**Cost:** an event that the owner had delivered, or that it still delivers from behind a cut, comes twice under one ID.

**What failed:** nothing was tried in vain.
