# A plain publisher on a thin, lossy uplink froze more once audio had no send time

**State:** fixed. No release had it.

**Found by:** CI's `up-thin`.

**How it showed:** its `lossy.frozen` was 0.199 against a bound of 0.197. Over 16 seeds the median went from 0.171 to 0.185.

**Cause:** 451f046 began to count resent audio in the uplink's rate, which had been left out. The publisher was then told 510 kbit/s in place of 492, and the same resends came on top.

**Fix:** only new audio counts. Those lessons alone then froze 16.9% of the time over 12 seeds, against 18.1% before and 16.5% at ce391a4, each over 10.

**Test:** `up-thin` in `scenarios`, with its own bound.

**Cost:** 3% of such a publisher's rate, as before.

**What failed:** a shorter span for a standing queue (17.6%), no allowance for jitter (17.8%), and leaving pairs with audio between them out of the trains (18.1%). Leaving all audio out of the trains gave 14.5%, but only 467 kbit/s.
