# A slow student's page of slides can take over 4 s

**State:** open.

**Found by:** a model-run review of the checks that had been loosened.

**How it showed:** `real-lessons`, as CI plays it, has a `lecture.page_p99_ms` of 5,567 against its bound of 4,000. The miss was only logged, and the check that removes its ceiling was switched off.

**Cause:** not traced. [The journal of that scenario](../real-lessons.md) has what is known.

**Fix:** none yet. The check on the ceiling is back.

**Test:** `real-lessons.yaml/lecture.page_p99_ms` in `scenarios`, expected to fail.

**Cost:** none so far.

**What failed:** no attempt was made, for lack of time.
