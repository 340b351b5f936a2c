# A busy recorder twice lost about 1% of its media

**State:** fixed, for a cause that fits both runs. They were not traced.

**Found by:** `BenchmarkLessonsOfTwo`, run by a model.

**How it showed:** [two runs](../recording.md#cost), of 100 and of 25 lessons, lost 1.2% and 0.6% in the middle of their tracks. Each had a write that took over a second.

**Cause:** a recorder that does not run sends no feedback. After 0.6 s the relay took its link for dark, and stopped its video until the next keyframe. Its sockets would have held all of it.
The recorder notes only pauses of over a second, so the gaps were listed as `loss`.

**Fix:** a recorder's silence counts only after a second, which is when another recorder would take its place.

Five lessons of 30 s, with the recorder's process stopped three times, one run each. For the last column, the relays were built to take the benchmark's member for a recorder.

| Each stop | Listed as `loss`, before | After |
| --- | --- | --- |
| 0.4 s | None | Not run |
| 0.8 s | 15.6 s, or 2.6% | None |
| 0.95 s | Not run | None |

**Test:** `TestVideoGoesOnToARecorderThatStallsForUnderASecond` in `internal/media`.

**Cost:** a dead recorder is sent video for a second longer. A longer pause still loses media, and is listed as `recorder`.

**What failed:** three tries to repeat it with an archive that hangs. The slow write was probably a sign of the pause, and not its cause.
A model-run outside test saw nothing in 12 lessons. The benchmark with 25 lessons and a bucket stopped for 8 s recorded 99.6%, with no gap of `loss`.
With 100 lessons of one speaker, a stopped bucket, and a recorder and a relay killed, the median lesson lost 0.08 s.
