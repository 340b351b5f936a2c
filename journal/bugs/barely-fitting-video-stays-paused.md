# A video that barely fits never comes back

**State:** fixed.

**Found by:** a model-run outside test of resuming, beside [the forgotten downlink](takeover-forgets-the-downlink.md).

**How it showed:** a link with under 15% to spare kept a picture that was playing, but once that was paused, the viewer had none for good. In `sim`, classes of four on 1.9 Mbit/s missed 75% of the tutor's frames with no fault at all.

**Cause:** every step up the ladder needed 1.15 times its cost.

**Fix:** a viewer with no picture needs 1.03 times. If that picture falls again, the next such try waits twice as long, up to 32 s.

**Test:** `TestAViewerWithNoPictureIsGivenOneThatBarelyFits` in `internal/lab/edgecases`. The same classes miss 0.5%.

**Cost:** on a link that is a few percent too small the picture comes and goes, where there was none. At 1.8 Mbit/s it played half of the time, and no sound was late.

**What failed:** inheriting the rungs alone. One viewer in nine still lost the tutor to the first keyframe's queue, and stayed without.
