# A lesson behind a long cut was billed for one minute

**State:** Fixed. No release has it.

**Found by:** a model tester of fixes.

**How it showed:** all of a room's relays were cut from the rest until [the sweep](lesson-never-billed.md) had ended its lesson, after 15 minutes. When the cut healed, the rest of the lesson was not billed.

**Cause:** there were two. An idle owner could forget what it had heard once the record had no open visit. And the rest of a span began a visit only if its member still counted, which nobody does after the bell.

**Fix:** the owner keeps its evidence until it has written the room. What goes on from the end of an estimate is billed, whatever has barred the member since.

**Test:** `TestTheRestOfAStrandedLessonIsBilledWhateverHasBarredItsMembersSince` in `internal/store/room`, and `TestAnOwnerKeepsWhatItsLessonHasForgotten` in `internal/control/bills`.

**Cost:** none. The rest comes in a second `lesson.ended`.

**What failed:** keeping every lesson whose record lists a client, which an existing test of idle lessons refused.
