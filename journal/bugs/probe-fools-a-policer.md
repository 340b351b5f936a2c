# A probe takes a policer's bucket for room, and pages break

**State:** mostly mended, and open. A model found it while testing [lapsing limits](../lapsing-limits.md), which had caused it.

**How it shows:** a student watches slides behind a policer of about 1 Mbit/s, on a link that loses 3 or 4%. Most pages break and need a keyframe, which the whole class gets.
On real processes the tutor made 7.4 and 7.8 keyframes a minute, for 2.6 and 2.9 before limits were probed. A queue in place of the policer shows no difference.

**Cause:** a probe of 44 ms fits in the bucket and passes. The proven rate doubles, the limit on pages goes, and the next page overflows.

**Fix so far:** a probe for pages doubles in length while it passes, and counts only at 640 ms or 150 kB. If a longer one fails three times, the next waits 24 s. None goes at less than the load.
On real processes the tutor then made 2.3 keyframes a minute, and 4.7 with another seed, before the rule on the load.
**Cost:** a link that is back gets about 1.3 s of padding for each doubling, where it got 44 ms.

**What remains:** the long probes empty the bucket, so a page that comes just then may still break. That is by reading.

**Tried,** in `sim` at 1.2 Mbit/s with a bucket of 300 ms:

| | Keyframes a minute | |
| --- | --- | --- |
| No probe | 0.7 | Slow for minutes after a dip |
| One short probe | 7.9 | |
| A rest of 24 s after a limit comes back | 4.4 | |
| Probes that double | 3.7 | |
| Those, and the rest after one failure | 1.5 | A radio fails them by chance, and slides stayed slow for over 50 s |
| Those, and the rest after three failures | 2.5 | Chosen |
| The same, at twice the last limit whatever the load | 2.8 | It held cameras back: 7.4% frozen after a dip, for 6.5% |
| The same for cameras too | 2.8 | One of 70 stories took 34 s |

**Test:** `TestAProbeDoesNotMistakeAPolicersBucketForRoom` in `internal/lab/edgecases` is expected to fail. It has about 3 keyframes a minute, and its ceiling of 5 catches the 7.7 without the fix.
