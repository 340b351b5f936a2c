# After a shared outage, students who lose 8% were sent too much

**State:** fixed.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [after an outage of 300 ms](../earlier-bugs-again.md), their shared link was offered 1.18 to 1.23 times its capacity, against a bound of 1.2. In `sim`, 30 students were offered over 1.2 times it on 2 seeds of 40.

**Cause:** the pace after an outage was 1.18 times the media and its usual repair. At 8% loss that is 1.41 times the media, and a trace showed the link at about that pace from 100 ms into the outage. The 18% are there to clear the media's backlog, so the repair needed none.

**Fix:** the usual repair is added to the pace, and not multiplied by the gain. Over those 40 seeds:

| Pace, over the media | Mean peak | Worst peak | Late frames |
| --- | --- | --- | --- |
| 1.18 × (1 + repair) | 1.17 | 1.22 | 14.4% |
| **1.18 + repair** | 1.14 | 1.18 | 13.7% |
| 1.12 + repair, and at least 1.18 | 1.10 | 1.14 | 12.9% |

The last was not chosen, since it adds a constant and also slows the recovery of links that lose 2%.

**Test:** `TestLossyStudentsDoNotSwampTheirLinkAfterItsOutage` in `internal/lab/edgecases`, on 60 seeds.

**Cost:** at 15% loss a link often goes quiet by chance, and gets that pace. Over ten seeds, 4.7% of its frames were late, against 4.5%. So [a brief silence keeps the earlier pace](checks-of-lossy-miss-narrowly.md).
