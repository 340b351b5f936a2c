# The Go client started a video with delta frames if its first keyframe was lost

**State.** Fixed.

**Found by.** A model-run outside test of the core.

**How it showed.** The owner was killed, and the viewer's link dropped everything for 500 ms as the first keyframe was sent. After `OnRelay`, `OnPacket` got 2 or 3 packets that were older than the first keyframe that it ever got, in 4 of 5 runs. The manual says that every stream starts at a keyframe.

**Cause.** The client held back only [a video that had been off](go-client-view-without-keyframe.md). At any other start it relied on the relay, which does start at a keyframe, but cannot repair one past the age limit.

**Fix.** Every video passes the gate (`client/gate.go`): on a new connection, on a kept one, and when it is offered anew. Repair and requests for a keyframe are decided before the gate, so they are as they were. The gate now holds as many packets as the endpoint remembers. With 512, it cut a larger keyframe whose first packet came last.

**Test.** `client/gate_test.go`.

**Cost.** Packets that overtake a first keyframe's first packet wait for it, and up to 2,048 are kept. No decoder could have used them sooner.

**What failed.** Nothing that was built. `bench` judges the relay's starts through this client, and would be blind behind the gate, so it sets `Conduct.RawStarts`. A video that goes on after a mute or a pause is the same stream and is not held back: the client cannot tell at which packet that ends.
