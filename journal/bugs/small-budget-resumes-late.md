# A budget below the loss makes a resume late

**State:** partly fixed: for publishers that follow the relay's limit, and most viewers. With other publishers it is shorter, and still open.

**Found by:** `bench`, in [the work on first keyframes](../first-keyframe.md), and a model-run outside test of resuming.

**How it showed:** with a ratio of 0.08 and a burst of one packet at 15% loss, 3 of 9 crashes left a picture still for 3.2 to 5.9 s.

**Cause:** the bucket cannot pay for the repair of a keyframe, so the picture waits for one that arrives nearly whole.

**Fix:** resending more would break the budget, so the keyframes get smaller. Where [the budget is too small for keyframes](../../docs/repair.md), one that goes unrepaired lowers the rate that its viewer asks of the publisher. A first picture gets every token, the sound's too. In `sim`, pairs over 3 s fell from 292 of 400 to 3.

Three later changes shorten what is left:

- The relay asks a publisher for a video packet for 400 ms, however short the age limit is. At 60 ms, a lossy publisher had cost a viewer on a clean link 71 keyframes a minute, and now costs 12.
- A first picture has its publisher slowed as soon as the link shows such a loss, and its small keyframes come without waiting to see each fail. Of 48 runs of the test's 60 viewers, 6 have a resume over 2.55 s. Before, 13 of 24 had.
- [The last keyframes of the allowance are kept for pictures that stand](small-burst-and-short-age.md).

The audit once reported 39 s. That record is gone, but a replay of seed 750005 has a gap of 37 s. Its pair had a ratio of 0, and the script cut both from their relay for 30 s.
The picture had stood for over 3 s before that cut, and the judge then counts the whole gap.

With a ratio of 0, nothing may be resent. A keyframe of 25 packets arrives whole one time in five at 15% loss in bursts of three, so even nine tries in 3 s all fail one time in eight. No policy keeps the 3 s there.

It stays open for a publisher that follows no limit, and for one such viewer among several others, whose picture is not spoilt for their sake. With the SDK the small encoding appears instead, and 2 to 3% of pairs are late, as before.

## Publishers that follow no limit

**Cause:** a keyframe's repair lost to the frames after it. Their gaps took its tokens. Once they were hopeless, the keyframe was given up with them and the flow stopped, so no more tokens were earned.

**Fix:** while a large keyframe is under repair on such a link, later frames flow on and are not given up. Only the known losses of keyframes get video's tokens (`repair/mending.go`).
These are 200 rooms each in `sim`, on seeds that played no part in choosing the rule, for 12 s at 15% loss with a takeover. A resume is late after 2.55 s.

| `ratio`, `burst_bytes` | Rooms with a late resume | A room's longest freeze, on average |
| --- | --- | --- |
| 0.08, 1,400, pairs with scattered loss | 136, now 88 | 7.9 s, now 5.3 |
| 0.08, 4,000, the same | 71, now 35 | 4.6 s, now 3.3 |
| 0.04, the default, the same | 160, now 126 | 9.2 s, now 7.1 |
| 0.08, 1,400, classes of three with loss in bursts | 9, now 12 | 3.0 s, now 2.9 |

Those classes pay for it: their pictures stand for 88% of the time, against 85%. The default budget's figures are the same to the last digit. Those of the SDK, of publishers that follow the limit and of a ratio of 0 stayed within chance.
These figures are of the rule's first form. It [froze other pictures](whole-keyframe-keeps-tokens.md), and the narrower rule that replaced it gains less.

**What failed:** the same rule for a first picture alone left the mean resume at about 6 s, since a picture that comes back, breaks and never returns counts too. With small encodings included, the SDK's late frames rose from 36% to 44%.
Taking the sound's tokens too shortened the mean resume by a further 0.3 s, but late audio rose from 17% to 20%. Never giving a keyframe up early, and asking for the next one sooner, brought no sure gain.

## Tests, and the earlier changes

**Test:** `TestALargeKeyframeHasTheTokensOfASmallBudgetFirst` and `TestPicturesResumeInTimeThoughTheirFirstKeyframesFail` in `internal/lab/edgecases`. `TestPicturesResumeInTimeWhereKeyframesOftenFail` there has publishers that follow no limit, and is expected to fail.
`TestAShortAgeLimitDoesNotEndTheRepairOfAnUplink` there has the lossy publisher.

**Cost:** such a lesson runs at about 150 kbit/s, where it used to stand still. Its sound is not repaired until the picture has appeared.

**What failed:** keeping the whole bucket for the first keyframe, keeping it from audio too, and asking for keyframes without waiting to see each fail. With each, and with all three, some picture of the test's 60 was still not back after 11.5 s on four seeds of four. Its publishers follow no limit, so the relay cannot make their keyframes smaller.

Lowering the rate only until the picture appeared left half of the pairs frozen right after it. Lowering it for any ratio below the loss took a ratio of 0.1 with the default burst from 1,170 to 240 kbit/s, for no fewer freezes.

Repairing a keyframe ahead of the frames after it, letting it spend the reserve, and insuring its resends changed nothing beyond chance.
Three keyframes a second, in place of one, took freezes over 3 s at a ratio of 0 from 193 to 23 in 40 minutes of picture. That was not kept: it sends a link in trouble nearly its full rate for as long as the trouble lasts, and every other viewer pays too.
