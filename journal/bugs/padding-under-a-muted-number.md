# A viewer can get padding under the number of a muted packet

**State:** open.

**Found by:** a model that listed the manual's promises.

**How it showed:** the first promise says that each packet is what its publisher sent for that number. If a publisher goes on sending on a track that is off, the others get padding in the place of one packet in about 4,000.

**Cause:** the relay never renumbers, so a viewer's SRTP [loses count](../srtp-rollover.md) unless it gets a packet now and then. The real packet would leak what was muted.

**Fix:** none. Sending nothing would need a new connection for each viewer once such a track has run for half a cycle. That was reasoned, and not tried.

**Test:** `TestATrackThatIsOffSendsNoPacketOfTheRelaysOwn` in `internal/media` is expected to fail.
