# `recordings erase --again` deleted what was recorded after an erasure

**State:** fixed, before any release had it.

**Found by:** a model tester, of [the one filter](../one-filter.md).

**How it showed:** version 0.7 erased a room with no keys in mid-lesson, and recorded 13 s more. The archive was moved soon after. `--again` deleted those 13 s.

**Cause:** it took the note's time for the erasure's if that was within four hours of the session. A copy has the time of the move.

**Fix:** the time counts only if the archive had its first marker before the session began.

**Test:** `TestASweepTakesNoCopiedNotesTimeForItsErasures` in `internal/egress/recording`.

**Cost:** in a moved archive, such a note of 0.7 binds only the session that it names. The upgrade step says to repeat those erasures with keys.
