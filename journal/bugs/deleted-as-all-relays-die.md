# A room that was deleted as all its relays died stayed pending

**State:** fixed.

**Found by:** a model-run outside test of the core.

**How it showed:** the owner and both standbys were killed, and the room was deleted before a client had had it placed again. Every client was refused and said `leave`, and 25 s later the deletion was still `pending` (3 of 3).

**Cause:** a client's word counts only against a former owner. Only a join that was let in released a room whose relays were all dead, and a deleted room lets nobody in.

**Fix:** a relay that holds a word on the owner's own list judges the room's relays as a join does, and releases the room if all are dead. They become former owners, and the words then count. The model already lets any relay release a room at any time.

**Test:** `TestALeaveCountsForARoomThatIsDeletedAsAllItsRelaysDie` in `internal/node`. The simulator does not play this release.

**Cost:** while it holds such a word, a relay pings that room's relays each second. One that is cut off from all three, but not from the store, moves the lesson on a `leave`, as it did on a join.

**What failed:** nothing.
