# `bench lossy` narrowly missed a bound in some runs

**State:** fixed for the cause below. The bounds are thin, so a run can still miss one by chance.

**Found by:** the project's own measurements, run by a model.

**How it showed:** two of three runs on 3c7fdafd failed. One had 2.004% of late frames in `mobile15_down`, against 2%, and the other 0.108% in `wifi8_both`, against 0.1%.
Version 0.5 passed three runs between those, and had failed one of three before.

**Wrong guess:** [the lower pace after an outage](storm-at-8-percent-loss.md). With that one line put back, `sim lossy` gave the figures of 0.5 to the last digit. But the line moves neither of the two rows. These are late frames, %, over eight seeds:

| Pace | `wifi8_both` | `mobile15_down` | `mobile15_both` |
| --- | --- | --- | --- |
| 0.5 | 0.031 | 1.75 | 4.55 |
| The lower one | 0.031 | 1.73 | 4.75 |
| **The lower one only after 170 ms of silence** | 0.031 | 1.69 | 4.66 |

**Cause:** a packet's last copy was planned for 10 ms before its deadline. But after a late wake, the socket drops resends by that much earlier for 2 s, up to 40 ms. [A device's queue](resends-leave-late.md) adds to that margin.
The media core knew of neither, so one hitch of the machine cost every viewer their last copies. 0.5 has the same fault, and `sim` has no hitches.
That this caused the two misses is an inference: their counters were not kept. With a fixed margin patched into `sim`, four seeds gave:

| Margin | `wifi8_both` | Planned for | `mobile15_down` | Planned for |
| --- | --- | --- | --- | --- |
| 10 ms | 0.050 | 0.051 | 2.14 | 1.94 |
| 25 ms | 0.100 | 0.038 | 3.49 | 2.23 |

**Fix:** the shard tells the media core its margin, and insurance is planned ahead of it. The socket drops what it dropped before. A brief silence also keeps the earlier pace.

On a quiet machine, `bench lossy` then ran four times in turn with 0.5, on the same CPU time. The bounds are narrow for both, and so few runs cannot rank them.

| | Passed | `mobile15_down`, against 2% | `wifi8_both`, against 0.1% |
| --- | --- | --- | --- |
| 0.5 | 3 | 1.78, 1.75, 1.86, 1.97 | 0.068, 0.021, 0.111, 0.049 |
| 8feacfdb | 4 | 1.83, 1.70, 1.95, 1.97 | 0.068, 0.024, 0.078, 0.031 |

**Cost:** while there is a margin, copies go out earlier, so more of them are needless.

**Test:** `TestNoCopyIsPlannedIntoTheSendersMargin` in `internal/media/repair`, and `TestOnlyALongSilenceTakesTheGainOffALossyLinksRepair` in `internal/media/feedback`.
The margin's way there has `TestEachTickTellsTheMediaCoreOfTheMargin` in `internal/dataplane/shard`, and `TestTheSendersMarginReachesEachViewersRepair` in `internal/media`.
