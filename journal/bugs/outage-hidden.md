# The classroom hid an outage

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** With a student's link cut, the tutor saw their last frame with no label for 30 s. The student's overlay said "good" under "Reconnecting…".

**Cause:** Nothing watched a tile's frames, and the overlay kept the last report.

**Fix:** A tile says for how long it has had no new picture, after 3 s for a camera and 6 s for a screen. The overlay drops its figures when the state changes, or two reports are overdue.

**Test:** `web/test/pages.test.js`: "an outage is shown as one".

**Cost:** None.

**What failed:** Nothing.
