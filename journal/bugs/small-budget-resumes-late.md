# A budget below the loss makes a resume late

**State:** open.

**Found by:** `bench`, in [the work on first keyframes](../first-keyframe.md), and a model-run outside test of resuming.

**How it showed:** with a ratio of 0.08 and a burst of one packet at 15% loss, 3 of 9 crashes left a picture still for 3.2 to 5.9 s.

**Cause:** the bucket cannot pay for the repair of a keyframe, so the picture waits for one that arrives nearly whole.

**Fix:** none yet. Resending more would break the budget, so a cure must make the first keyframe smaller.

**Test:** `TestPicturesResumeInTimeWhereKeyframesOftenFail` in `internal/lab/edgecases`, expected to fail.

**Cost:** none so far.

**What failed:** no attempt was made, for lack of time.
