# The recorder dropped a newcomer's first keyframe

**State:** fixed.

**Found by:** a model tester of the clients.

**How it showed:** with no fault, the first 1.1 to 1.2 s of a Go newcomer's camera was not recorded, and was listed as `loss`, in 4 of 4 rooms.

**Cause:** when a client confirmed that it knew of the recording, the relay passed its media on at once, and the roster 100 ms later. The recorder dropped the keyframe as an untold member's, and got the next a second later.

**Fix:** the relay sends the recorder its roster before it lets that media through. The same case then lost nothing in 8 of 8 rooms.

**Test:** `TestTheRecorderLearnsThatAMemberWasToldBeforeItGetsTheirMedia` in `internal/control/lesson`.

**Cost:** one more roster to the recorder, at most every 100 ms for each member. A roster that the network holds up can still be overtaken by the keyframe. The recorder then drops it, since it keeps nothing from before it knew that a member was told.

**What failed:** nothing. Holding the media back until the usual roster was ruled out: the other viewers would just have had the one keyframe of that second.
