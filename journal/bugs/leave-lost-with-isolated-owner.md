# A leave that only an isolated owner has keeps its room's changes pending

**State.** Open. The changes are stored, and enforced on every relay that can be reached. They are acknowledged once that owner returns or is forgotten.

**Found by.** It is the known cost of [returning without the store](../return-without-the-store.md).

**How it showed.** In the simulator, a member leaves while the store has no quorum, and the owner dies. After the takeover no change to the room is acknowledged.

**Cause.** Such a client tells only its owner, so that the owner may let its reloaded page back in. The other nodes get the same packets whether the member has gone, or has reloaded on an owner that is only cut off.

**Fix.** None. In the second case a change must wait, so a full fix would end reloads in an outage. Two partial ones are left to try. The owner could leave the word with a peer, and take it back before it lets a page in. A reloaded page could carry its predecessor's place, and give that up when it reaches the next owner.

**Test.** `TestARoomTakesChangesThoughItsOwnerDiedWithTheOnlyCopyOfALeave` in `internal/control/cluster/sim` is expected to fail.

**Cost.** None.

**What failed.** The simulator's clients were made to say `leave` on every socket. That test then passed, and `reloads-before-the-move` broke the promise of durability on four seeds of four: the cut-off owner carried the lesson after a change was acknowledged.
