# A budget below the loss makes a resume late

**State:** partly fixed: for publishers that follow the relay's limit, and most viewers.

**Found by:** `bench`, in [the work on first keyframes](../first-keyframe.md), and a model-run outside test of resuming.

**How it showed:** with a ratio of 0.08 and a burst of one packet at 15% loss, 3 of 9 crashes left a picture still for 3.2 to 5.9 s.

**Cause:** the bucket cannot pay for the repair of a keyframe, so the picture waits for one that arrives nearly whole.

**Fix:** resending more would break the budget, so the keyframes get smaller. Where [the budget is too small for keyframes](../../docs/repair.md), one that goes unrepaired lowers the rate that its viewer asks of the publisher. A first picture gets every token, the sound's too. In `sim`, pairs over 3 s fell from 292 of 400 to 3.

It stays open for a publisher that follows no limit, and for one such viewer among several others, whose picture is not spoilt for their sake. With the SDK the small encoding appears instead, and 2 to 3% of pairs are late, as before.

**Test:** `TestPicturesResumeInTimeThoughTheirFirstKeyframesFail` in `internal/lab/edgecases`. `TestPicturesResumeInTimeWhereKeyframesOftenFail` there has publishers that follow no limit, and is expected to fail.

**Cost:** such a lesson runs at about 150 kbit/s, where it used to stand still. Its sound is not repaired until the picture has appeared.

**What failed:** keeping the whole bucket for the first keyframe, keeping it from audio too, and asking for keyframes without waiting to see each fail. With each, and with all three, some picture of the test's 60 was still not back after 11.5 s on four seeds of four. Its publishers follow no limit, so the relay cannot make their keyframes smaller.

Lowering the rate only until the picture appeared left half of the pairs frozen right after it. Lowering it for any ratio below the loss took a ratio of 0.1 with the default burst from 1,170 to 240 kbit/s, for no fewer freezes.
