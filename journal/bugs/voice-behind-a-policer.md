# A voice behind a thin, lossy policer is late

**State:** open. A model [found it](../testers-of-links.md) in `sim`. It came with the rule that [a downlink with sound alone gets no cap](../overload.md#a-cap-on-trial).

**How it shows:** someone sends a camera, and receives only a voice, through a policer on a link that loses 8%. These are the shares of late sound in both directions together, on three seeds.

| Policer | 0.6 | Before that rule | Now |
| --- | --- | --- | --- |
| 80 kbit/s | 4.2% | 5.7% | 13.0% |
| 100 kbit/s | 1.2% | 1.9% | 5.9% |
| 130 kbit/s | 0.2% | 0.6% | 0.8% |

A queue of 30 ms in the policer's place makes no such difference.

**Cause:** the rule also skips the cut of the estimate that the loss used to make. In one run the relay then sent 40% more bytes of sound and five times the bytes of resends, and the policer dropped three times the packets.
No fix was tried. It must spare [the near uplink](near-uplink-freezes-in-bursts.md), which the rule cured.

**Test:** `TestAVoiceBehindALossyPolicerIsInTime` in `internal/lab/edgecases` is expected to fail.
