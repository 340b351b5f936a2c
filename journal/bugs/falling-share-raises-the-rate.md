# A viewer with less room is sent more

**State:** fixed.

**Found by:** a model-run outside test under load, which saw resumes of 3.0 to 3.6 s on a shared link and could not trace them.

**How it showed:** with [the flood](takeover-forgets-the-downlink.md) cured, 7 of 1,007 resumes still took 3.0 to 3.3 s. With no fault, 2% of that link's frames were late.

**Cause:** a viewer whose share of a video fell under 350 kbit/s stopped voting on its rate, since the small encoding would suit it better. But it was still on the large one.
With the low votes gone, the publisher's limit went from 500 kbit/s to 4 Mbit/s, a backlog built up, and only that forced the viewer down, through a freeze. The swings after a takeover set this off about 2.5 s later.

**Fix:** a viewer who is still on the top rung votes for 350 kbit/s.

**Test:** `TestViewersWhoseSharesFallAreNotSentMore` in `internal/lab/edgecases`. On real processes, the worst of 997 resumes took 1.97 s, and frames shown only in the small encoding fell from 37% to 1.6%.

**Cost:** where most of a class has so little room, its publishers stay near 350 kbit/s, also for a viewer on a good link. The mean rate shown on that link fell from 598 to 379 kbit/s.

**What failed:** the guess that the 3 s for which a newcomer's large encodings are needed was the cause. The times only happened to match. Voting so only for 2 s after a takeover moved the freeze, and left 15 of 16 runs late.
