# A near uplink that lost 45% in short bursts froze more than in 0.6

**State:** fixed. A model [found it](../testers-of-overload.md) in `sim`, after [the rule for an overload](../overload.md).

**How it showed:** six publishers who lost 45% at a round trip of 30 ms froze 7 to 20% of the time, where 0.6 had 2 to 4%.

**Cause:** it was their downlink, which carried only sound. Packets that are 20 ms apart cannot show bursts of 12 ms, so the loss looked scattered and set a cap. NACKs to a capped link are repeated five times more slowly, and the uplink's repair came too late.
The first guess, that the camera stayed large, was wrong.

**Fix:** a downlink with sound alone gets no cap. [The figures](../overload.md#a-cap-on-trial) are those of 0.6 again.

**Test:** `TestANearUplinkThatLosesHalfInBurstsSeldomFreezes` in `internal/lab/edgecases`.
