# A failed change can take effect after a read that does not show it

**State:** open. No fix was tried. The manual and the clients' comments no longer promise otherwise.

**Found by:** a model tester, with the Node.js client on real processes.

**How it showed:** the store's leader and a follower were paused for about 35 s, and `removeMember` failed. The follower woke, and a read still had the member. The leader woke 2 s later, and the removal took effect.
The manual had said to read the room to learn the outcome. No later acknowledged change was undone.

**How often:** 12 of 30 failed removals, and 6 of 39 with `waitMs: 2000` and pauses of 5 to 9 s. None of 20 with the leader killed, and none of 45 with one fault alone.

**Cause,** by reading: the write waits in the paused leader's socket. That member wakes, steps down and passes it on, and its comparison still holds. Only the node checks a deadline, and [only a later write voids it](../late-writes.md#the-write-was-already-inside-the-store).

**Fix:** none. A client cannot void the write before it gives up, since the store has no quorum then. A read that wrote would do it, at the cost of a write for each read. So repeat the change, or make another to that room, until one is acknowledged.

**Test:** `TestAFailedChangeDoesNotLandAfterAReadThatLacksIt` in `internal/store` is expected to fail. It holds the write in front of the store, and pauses no member.
