# A member who drops out just as the quorum is lost cannot return until it is back

**State:** Fixed for a link that fails. Open for a reload before the owner has said `isolated`, which takes up to 1.3 s.

**Found by:** a model tester.

**How it showed:** someone who reloaded 0.3 s into a lost quorum stayed out while it lasted. So did some whose link had failed 8 to 14 s before it. Their bills are right.

**Cause:** an owner keeps places only for the sessions that it has when it notices the loss, after 0.8 s.

**Fix:** a client whose session ends for its silence stays listed until the store has answered again. If the owner misses the store first, it keeps that place as it does a live session's. It has written nothing that drops the client, so the rule of [returning without the store](../return-without-the-store.md) holds as before.

A reload cannot be let in. Its `leave` has gone to other nodes too, and the owner cannot tell whether those have died or are only cut from it. In the second case they take the client off its list, and acknowledge a removal that this relay would then ignore. A `leave` that went to the owner alone would be lost in each crash, and leave the room's changes pending.

**Test:** `TestOneWhoseLinkFailsJustBeforeTheOwnerMissesTheStoreCanReturn` in `internal/control/lesson`. It was not replayed on real nodes. `TestOneWhoLeavesJustBeforeTheOwnerMissesTheStoreCanReturn` there is expected to fail.

**Cost:** a client that has vanished is listed for up to a second longer. If its owner crashes then, the room's changes are pending until that relay returns or is forgotten.

**What failed:** letting in one such reload for each room was weighed, since the other members are still listed. But one removed member who falsely says `switched` would then get that person's media. Promise 4 must hold with one honest client.
