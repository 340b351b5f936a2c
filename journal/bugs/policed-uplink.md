# A policer on an uplink is never found

**State:** open.

**Found by:** `sim`, in [the work on uplinks](../uplink.md).

**How it showed:** behind a policer of 800 kbit/s, 16% of the frames are late, the resends are 1.3 times the first sends, and the picture has 215 kbit/s.

**Cause:** the uplink is measured by queues and trains of packets, and a policer makes neither.

**Fix:** none yet. The downlink's test, of loss in a rush against loss in the calm, could be applied to a publisher's gaps.

**Test:** `TestAPublisherIsSlowedToItsPolicersRate` in `internal/lab/edgecases`, expected to fail.

**Cost:** none so far.

**What failed:** a rule that cut the limit to 0.8 of what arrived after two seconds of 30% loss, went on while a tenth was lost, and gave up if the loss did not halve. Late frames fell from 16 to 2.6% at 168 kbit/s. But behind a policer of 3 Mbit/s, where no frame had been late, video fell from 1,386 to 604 kbit/s, and long bursts of random loss cost 5%. Cutting only after packets were lost for good left no frame late, but only 112 kbit/s of 215. It still cost the 3 Mbit/s link 14%, and a link with 35% of random loss 28%. Neither was kept. The emulated policer holds one packet at that rate, so any frame of two loses one.
In a later trace it still dropped about 30% of the packets with the media at 450 to 550 kbit/s, well under its 800. So finding its rate would not meet the test: the bursts are what it drops.
