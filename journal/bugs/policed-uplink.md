# A policer on an uplink is never found

**State:** open.

**Found by:** `sim`, in [the work on uplinks](../uplink.md).

**How it showed:** behind a policer of 800 kbit/s, 16% of the frames are late, the resends are 1.3 times the first sends, and the picture has 215 kbit/s.

**Cause:** the uplink is measured by queues and trains of packets, and a policer makes neither.

**Fix:** none yet. The downlink's test, of loss in a rush against loss in the calm, could be applied to a publisher's gaps.

**Test:** `TestAPublisherIsSlowedToItsPolicersRate` in `internal/lab/edgecases`, expected to fail.

**Cost:** none so far.

**What failed:** no attempt was made, for lack of time.
