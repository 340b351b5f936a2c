# Media that waited in TURN left after a mute or a removal

**State.** fixed

**Found by.** a model-run outside test of the packet path.

**How it showed.** A viewer on TURN whose link stalled was sent 25 to 32 more of a publisher's packets after her mute or removal had been acknowledged.

**Cause.** They waited in the allocation's socket, and only resends could be stopped there. By reading, a pause just before the write could also send one first send of any age.

**Fix.** A mute, a removal or the hiding of a member bars those streams' waiting packets in each leg. Other streams' first sends go on. The last look at the clock now covers first sends too.

**Test.** `TestWhatWaitsInTURNLeavesOnlyIfItStillMay`, `TestVoidingAStreamStopsOnlyWhatWaitsOfIt` and `TestAPacketThatExpiresOnItsWayThroughTLSIsNotWritten`.

**Cost.** Such a change also drops the resends that wait in the room's legs just then.
