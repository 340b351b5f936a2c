# The operator's page stated guesses as facts

**State:** fixed

**Found by:** A model-run outside test of the pages.

**How it showed:** A node that was cut off called the healthy relays down. Nine of twelve "freezes" had no gap over 250 ms. A second lesson in a room "had moved", and a relay's death was never named. An outage was "a full link" in 2 of 9 cuts, and 15% loss read as 1.5%.

**Cause:** The page ignored `stale`. It took a request for a keyframe for a freeze, though a cover hides most, and any epoch above 1 for a move. The relay counts a silence only after 600 ms, so a cut late in a sample shows there only as 320 to 450 ms in the pacer. An incident took its text from its first sample, whose loss was a mean of ten seconds.

**Fix:** A stale list gives a warning and no states. A keyframe is called a keyframe. The new owner remembers its takeover, and the statistics give it for those who were in the room then. The sample before a silence belongs to the outage. A sample has its own loss, and an incident its worst.

**Test:** `web/test/pages.test.js` cuts a node off and kills an owner. `web/test/logic.test.js` has the rest.

**Cost:** The page no longer says that a picture froze. Only the browser can know that.

**What failed:** Ten real cuts all missed the faulty phase, so the outage's test is built from their samples, and not from a failure that we saw.
