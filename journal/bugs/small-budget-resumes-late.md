# A budget below the loss makes a resume late

**State:** open.

**Found by:** `bench`, in [the work on first keyframes](../first-keyframe.md), and a model-run outside test of resuming.

**How it showed:** with a ratio of 0.08 and a burst of one packet at 15% loss, 3 of 9 crashes left a picture still for 3.2 to 5.9 s.

**Cause:** the bucket cannot pay for the repair of a keyframe, so the picture waits for one that arrives nearly whole.

**Fix:** none yet. Resending more would break the budget, so a cure must make the first keyframe smaller.

**Test:** `TestPicturesResumeInTimeWhereKeyframesOftenFail` in `internal/lab/edgecases`, expected to fail.

**Cost:** none so far.

**What failed:** keeping the whole bucket for the first keyframe, keeping it from audio too, and asking for keyframes without waiting to see each fail. With each, and with all three, some picture of the test's 60 was still not back after 11.5 s on four seeds of four. Its publishers follow no limit, so the relay cannot make their keyframes smaller.
