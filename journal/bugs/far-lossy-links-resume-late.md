# At 15% loss and a round trip of 200 ms, a resume can take over 3 s

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** in [large runs](../tickets.md#resumes-at-a-round-trip-of-200-ms) on machines short of CPU, from 1% to half of the resumes were late. In `sim`, one of 16 runs of 30 pairs had a resume of 2.9 s, to which finding a pause can add 0.45 s.

**Cause:** not traced. On such a link, the 3 s leave time for few tries of a keyframe.

**Fix:** none.

**Test:** `TestPicturesResumeInTimeOnFarLossyLinks` in `internal/lab/edgecases` plays that run, and may fail.

**What failed:** asking for the packets before a first one that starts no keyframe changed nothing. In 150 runs of two pairs, the slowest resume averaged 1.1 s either way, and none was late.
