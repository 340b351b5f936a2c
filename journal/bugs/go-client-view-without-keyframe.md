# A video that came back did not start at a keyframe

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the Go client.

**How it showed.** `Off` and, 80 ms later, `Large` gave `OnPacket` frames from before the relay had acted, in 24 of 24 returns.

**Cause.** The client delivered whatever was in flight.

**Fix.** An encoding that has been off is held back until a packet starts a keyframe. Later packets that overtook that one follow it, and earlier ones are dropped.

**Test.** `TestAVideoThatWasOffStartsAtAKeyframeWhoseFirstPacketMayComeLate`.

**Cost.** Up to 2,048 packets are kept for such a video.

**What failed.** Holding back every new stream was rejected at first, since `bench` checks through this client that the relay starts each at a keyframe. That left [another bug](go-client-first-keyframe-lost.md).
