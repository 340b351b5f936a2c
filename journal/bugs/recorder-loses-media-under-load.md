# A busy recorder twice lost about 1% of its media

**State:** open, and not repeated since.

**Found by:** `BenchmarkLessonsOfTwo`, run by a model.

**How it showed:** [two runs](../recording.md#cost), of 100 and of 25 lessons, lost 1.2% and 0.6% in the middle of their tracks. Each had a write that took over a second.

**Cause:** not known. Other work shared the machine and its disk.

**Fix:** none.

**Test:** none, since nothing makes it happen.

**Cost:** none.

**What failed:** three tries to repeat it with an archive that hangs. A model-run outside test saw nothing in 12 lessons. The benchmark with 25 lessons and a bucket stopped for 8 s recorded 99.6%, with no gap of `loss`.
With 100 lessons of one speaker, a stopped bucket, and a recorder and a relay killed, the median lesson lost 0.08 s. A slow disk has not been tried.
