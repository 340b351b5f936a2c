# A keyframe that lacked nothing kept a small budget's tokens

**State:** fixed. No release had it.

**Found by:** a tester, which is a model, in `sim` and then on real nodes. It came with the [fix for late resumes](small-budget-resumes-late.md#publishers-that-follow-no-limit).

**How it showed:** with a `ratio` of 0.07 and a burst of 2,000 bytes at 8% loss, a viewer who sends no transport-wide reports saw a still picture for 84% and 87% of the time, in two runs of `bench`.
Before that fix it was 56% and 57%. Viewers who send reports, in the same runs, were within 4 points of what they had before. In `sim`, viewers of several videos lost too.

**Cause:** a large keyframe had all of video's tokens until it was known to be whole. Without reports that is not known, so it kept them until the age limit.
The frames after it then broke, which brought the next keyframe. With several videos, each keyframe stopped the repair of all the others for a round trip or more.

**Fix:** a keyframe has the tokens first only while one of its packets is known to be lost and waits to be resent (`lacksPartOf` in `repair/mending.go`). The second run of `bench` then gave 60%.

This is the share of the time for which pictures stood in `sim`, on three seeds that played no part in choosing the rule. Loss is scattered, and publishers follow no limit.

| Viewer, loss, `ratio` and `burst_bytes` | With no rule | The first rule | Now |
| --- | --- | --- | --- |
| No reports, 8%, 0.07, 2,000 | 52% | 82% | 51% |
| The same, with an age limit of 2 s | 74% | 98% | 75% |
| Four cameras, 8%, 0.07, 2,000 | 15% | 20% | 15% |
| A camera and slides, 8%, 0.06, 2,000 | 61% | 75% | 66% |
| A class of three, 10%, 0.08, 1,400 | 76% | 84% | 76% |

**Cost:** part of the first rule's gain. These are the late resumes among 80 pairs at 15% loss, on the seeds by which the rule was chosen.

| `ratio`, `burst_bytes` | With no rule | The first rule | Now |
| --- | --- | --- | --- |
| 0.08, 1,400 | 63 | 28 | 34 |
| 0.08, 4,000 | 20 | 11 | 12 |
| 0.04, the default | 58 | 53 | 56 |

**What failed:** leaving out only the viewers without reports did nothing for the others. Keeping the tokens until a resend is confirmed kept nearly all of the gain, but also over half of the harm to viewers of several videos.

**Test:** `TestAKeyframeThatLacksNothingKeepsNoTokens` in `internal/lab/edgecases`.
