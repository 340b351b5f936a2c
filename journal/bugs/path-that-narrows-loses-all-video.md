# A Go member whose path narrowed during a lesson lost all video

**State:** fixed

**Found by:** A model that tested the Go client.

**How it showed:** Six seconds into a lesson, UDP stopped passing packets of over 1,200 bytes. A minute later the member still got no picture and sent none, and had not moved to TURN.

**Cause:** The relay stopped probing an address for good once one large probe had been answered.

**Fix:** That proof ends when the path has lost a packet in either direction. A path that narrows under video must lose some.

**Test:** `TestAWidePathIsProbedAgainOnceItLosesPackets` in `internal/dataplane/shard`. In the real case, all five members had their pictures after 30 s.

**Cost:** A link that loses packets carries a probe of 1,224 bytes each way about every 6 s, which is under 2 kbit/s. A link with no loss carries none.

**Other options,** which were ruled out by reasoning: probing every link by the clock would delay a thin link's audio for nothing. Probing only while video is paused misses a member who only sends.
