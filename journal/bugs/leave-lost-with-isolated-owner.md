# A leave that only an isolated owner has keeps its room's changes pending

**State.** Open. The changes are stored, and enforced on every relay that can be reached. They are acknowledged once that owner returns or is forgotten.

**Found by.** It is the known cost of [returning without the store](../return-without-the-store.md).

**How it showed.** In the simulator, a member leaves while the store has no quorum, and the owner dies. After the takeover no change to the room is acknowledged.

**Cause.** Such a client tells only its owner, so that the owner may let its reloaded page back in. The other nodes get the same packets whether the member has gone, or has reloaded on an owner that is only cut off.

**How often.** On three real nodes, a member left 0.4 to 3.2 s after the owner was cut from the other two. All 28 rooms had moved within 0.4 s, before `isolated`, and every change was acknowledged. So it takes a store that is away too, as in an election.

**Fix.** None. In the second case a change must wait, so a full fix would end reloads in an outage.

**Test.** `TestARoomTakesChangesThoughItsOwnerDiedWithTheOnlyCopyOfALeave` in `internal/control/cluster/sim` is expected to fail.

**Cost.** None.

**What failed.** The simulator's clients were made to say `leave` on every socket. That test then passed, and `reloads-before-the-move` broke the promise of durability on four seeds of four: the cut-off owner carried the lesson after a change was acknowledged.

Four partial fixes failed on paper, and none was built:

- The owner leaves the word with a peer, and takes it back before it lets a page in. If that peer then dies, the member is locked out of a running lesson, which is worse than `pending`.
- The place closes after some seconds. That locks out whoever returns later in the outage.
- A change does not wait for a former owner with only one client left. Then one removed member who lies can go on with that client.
- A reloaded page carries its predecessor's place, and gives it up at the next owner. The place must then close behind it, so a page that crashes is locked out. It does nothing for a leave.
