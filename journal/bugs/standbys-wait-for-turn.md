# A newcomer behind TURN missed the 3 s of a failover

**State:** fixed

**Found by:** A model-run outside test of resuming.

**How it showed:** With UDP blocked, and the owner cut off within a second of the join, two browsers were back after 3.5 to 4.5 s (3 of 3).

**Cause:** Only the owner's connection was made again with TURN. The standbys' had none, could not come up, and were kept for 5 s.

**Fix:** When the SDK turns to TURN, it gives up each connection that is not up and has no TURN, and asks for new ones as soon as the owner has welcomed it again.

**Test:** `web/test/relays.test.js`: "do not wait out their time".

**Cost:** None.

**What failed:** Only giving the connections up, which still took 3.6 to 3.9 s (3 of 3). The failover machine expects a new session's first offer to bring the standbys, but they had nothing new to offer, so it waited 5 s to ask.
