# A plain publisher on a thin, lossy uplink freezes more since audio has no send time

**State:** open.

**Found by:** CI's `up-thin`.

**How it showed:** its `lossy.frozen` is 0.199 against a bound of 0.197. Over 16 seeds the median went from 0.171 to 0.185, and four miss the bound where none did. The SDK on the same link keeps its bounds.

**Cause:** it came with 451f046, or the commits just before it. That took the send time off audio, whose resends must be the same bytes, so the uplink's queue and rate are measured from video alone. Which of the two measures suffers was not traced.

**Fix:** none yet.

**Test:** `up-thin/lossy.frozen` in `scenarios`, with a ceiling of 0.205, expected to fail.

**Cost:** none so far.

**What failed:** no attempt was made, for lack of time.
