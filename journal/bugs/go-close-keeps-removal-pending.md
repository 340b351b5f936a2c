# A Go client that closed with no open socket kept its room's changes pending

**State:** fixed. A `leave` that only a dying owner has is [another bug](leave-lost-with-isolated-owner.md).

**Found by:** a model tester, on real processes.

**How it showed:** the owner died during a client's own outage, and the client closed as its link returned. Every later change to the room was `pending`, in four runs of six. With the fix, three of three were acknowledged.

**Cause:** the Go client said `leave` only on its sockets. The SDK posts it if none is open.

**Fix:** the Go client posts it too, to the relays of its route.

**Test:** `TestAClientWithNoOpenSocketPostsItsLeaveToTheStandbys` in `client`.

**Cost:** such a `Close` can take its full second.

**What failed:** nothing was tried in vain.
