# A fast link that has moved, and then falls far, delays the sound for longer

**State:** open, and smaller than it was.

**Found by:** [a model's test of the rules for moving links](../testers-of-moving-links.md), in `sim`.

**How it showed:** a downlink of 8 Mbit/s dips for a second, and four seconds later falls to 140 kbit/s for good. Over 25 s, 13% of the lesson's sound is late. It was 7% before such links had a window, and 23% with the first one.

**Cause:** until the queue has been long for 400 ms, the cover passes the window at 2.5 times the estimate, and video that waits lowers no rung. So more enters the link's queue, which sound alone then takes seconds to drain. This was read from a log of one lesson, and not isolated.

**Fix:** in part. The window now follows the media's rate on a link that is much faster, unless it is lossy.

**Test:** `TestALinkThatHasMovedLosesNoMoreSoundInAFall` in `internal/lab/edgecases` is expected to fail.
