# A failed change can take effect after a read that does not show it

**State:** fixed, by a read that writes.

**Found by:** a model tester, with the Node.js client on real processes.

**How it showed:** the store's leader and a follower were paused for about 35 s, and `removeMember` failed. The follower woke, and a read still had the member. The leader woke 2 s later, and the removal took effect.
The manual had said to read the room to learn the outcome. No later acknowledged change was undone.

**How often:** 12 of 30 failed removals, and 6 of 39 with `waitMs: 2000` and pauses of 5 to 9 s. None of 20 with the leader killed, and none of 45 with one fault alone.

**Cause,** by reading: the write waits in the paused leader's socket. That member wakes, steps down and passes it on, and its comparison still holds. Only the node checks a deadline, and [only a later write voids it](../late-writes.md#the-write-was-already-inside-the-store).

**Fix:** `GET /rooms/{room}?settle=true` stores the room unchanged, which voids any earlier write, and so does its 404. Both API clients remember a room whose change failed, and settle it before they next read it, list the rooms or make a token for it.
The Go client first waits for that try's deadline, as the Node.js one has already. `rooms show --settle` does it from a shell.

**Test:** `TestAFailedChangeDoesNotLandAfterAReadThatLacksIt` in `internal/store`, `TestARoomIsSettledBeforeItIsReadAfterAFailedChange` in `internal/client/apiclient`, and its twin in `web/test/caller.test.js`. They hold the write in front of the store, and pause no member.

**Cost:** one write after a failure. A plain read by another client can still come before the change lands. That history is linearizable.

**What failed:** on paper. A client cannot void the write before it gives up, since the store has no quorum then. Having every read write would put all reads through the log.
