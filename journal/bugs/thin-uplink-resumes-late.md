# A plain publisher on a thin uplink resumes late

**State:** open.

**Found by:** `bench`, in [the work on uplinks](../uplink.md#a-thin-uplink-through-a-takeover).

**How it showed:** on 500 kbit/s, 25 resumes in three runs took over 3 s, and up to 12 s. The SDK in Chromium is not affected.

**Cause:** such a client makes its first keyframe for its full rate, before the relay's limit reaches it. Keyframe after keyframe then overflows the uplink.

**Fix:** none yet.

**Test:** `TestPicturesResumeInTimeWhereKeyframesOftenFail` in `internal/lab/edgecases`, expected to fail.

**Cost:** none so far.

**What failed:** these give the worst resume of 30 lessons, on each of four seeds. None met the 3 s, so none was kept.

| Change | Seconds |
| --- | --- |
| None | 4.2 to 8.8 |
| The inherited estimate also stands for the link's rate | 4.2 to 6.7 |
| The new owner starts from half of that estimate | 4.0 to 4.2 |
| A newcomer's keyframe is not waited for as a costly one | 2.9 to 4.4 |
| The last two together | 3.4 to 3.5 |

So a part of the time is the 2.5 s for which the relay asks for the first, hopeless keyframe.
