# The operator's page named the wrong cause for an outage

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** A cut link was "full" (4 of 4), and "connected" 28 s into the cut. When the tutor's link was cut, the student's section was green, as both were just after a move. A student with no camera was "blurred or jerky".

**Cause:** Samples did not say whether the person was heard, or sent video. Packets that wait for a dead link look like a queue.

**Fix:** Samples have `silent_ms` and `sends_video`. The page says who was not heard, in everyone's section, and takes no queue or estimate from that sample or the next. A clean section gives its period, and is not green once the room has moved.

**Test:** `web/test/pages.test.js`: "an outage is shown as one", `web/test/logic.test.js` and `internal/media/hearing_test.go`.

**Cost:** Two more fields in each sample.

**What failed:** Nothing.
