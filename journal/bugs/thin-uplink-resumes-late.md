# A plain publisher on a thin uplink resumes late

**State:** open.

**Found by:** `bench`, in [the work on uplinks](../uplink.md#a-thin-uplink-through-a-takeover).

**How it showed:** on 500 kbit/s, 25 resumes in three runs took over 3 s, and up to 12 s. The SDK in Chromium is not affected.

**Cause:** such a client makes its first keyframe for its full rate, before the relay's limit reaches it. Keyframe after keyframe then overflows the uplink.

**Fix:** none yet.

**Test:** `TestPicturesResumeInTimeWhereKeyframesOftenFail` in `internal/lab/edgecases`, expected to fail.

**Cost:** none so far.

**What failed:** no attempt was made, for lack of time.
