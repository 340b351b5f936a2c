# A crowd with no common network is late while it gathers

**State:** open for the first 15 s. [One rule for an overload](../overload.md) has cured the collapse that lasted. Models measured it in `sim`.

**How it shows:** 25 students join one tight link within 10 s, and each has a /24 of their own. Over 40 s, 7 to 17% of their frames are late, where a group has 1%. Behind a buffer of 300 ms, a third of the sound is late too.

**Cause:** nothing proposes the group, so each newcomer sends and is sent its full rate until it has measured the loss itself.

**What failed:** halving the estimate at a fixed loss, with no cap to outlast it, left 10 to 66% late, and froze homes with downloads. The patch [`shared-link-recovery`](../variants/shared-link-recovery.patch) has those rules.

**Test:** `TestACrowdWithNoCommonNetworkKeepsItsFramesInTime` in `internal/lab/edgecases` asks for a group's 1%, and is expected to fail. `TestACrowdWithNoCommonNetworkBacksOff` holds what was gained.
