# Scattered loss on an uplink was taken for a crowd

**State:** fixed up to a third of the packets, and open beyond that. A model [found it](../testers-of-overload.md) in `sim`. It came with [the rule for an overload](../overload.md).

**How it showed:** an uplink with room lost packets independently of each other. At 26% its camera had 600 to 900 kbit/s, and at 30% only the small encoding, for good. Version 0.6 kept 1,400 kbit/s.

**Cause:** a queue that was full before the call began drops packets in the same way.

**Tried:** no first cap while repairs take under 250 ms. At 28% that gave 440 kbit/s for 205, and crowds had up to 2.5 points more late frames.

**Fix:** [a cap is on trial](../overload.md#a-cap-on-trial), and goes if it moves neither the loss nor the delay. The picture is still small during the trial, for about 5 s.

**Test:** `TestAnUplinkWhoseScatteredLossIsRepairedKeepsTheLargePicture` in `internal/lab/edgecases`.
