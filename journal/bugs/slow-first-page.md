# A slow student's page of slides can take over 4 s

**State:** open.

**Found by:** a model-run review of the checks that had been loosened.

**How it showed:** `real-lessons`, as CI plays it, has a `lecture.page_p99_ms` of 5,567 against its bound of 4,000. The miss was only logged, and the check that removes its ceiling was switched off.

**Cause:** not traced. [The journal of that scenario](../real-lessons.md) has what is known.

**Fix:** none yet. The check on the ceiling is back.

**Test:** `real-lessons.yaml/lecture.page_p99_ms` in `scenarios`, expected to fail.

**Cost:** none so far.

**What failed:** four changes of the rules in `pages.go`, on that lecture alone. As it is, 24 of 800 seeds miss the 4 s. A floor of 360 kbit/s for the screen's limit missed 25. One of 250 missed 11, but its worst wait was 9.3 s in place of 6.8, and it would blur the page for everyone. Shorter waits for a page or a queue, and more slack for a repair, missed 6 to 9 of 200, against 6.
