# A Go client that closed with no open socket kept its room's changes pending

**State:** fixed. A `leave` that only an owner with no store has is [another bug](leave-lost-with-isolated-owner.md).

**Found by:** a model tester, on real processes.

**How it showed:** the owner died during a client's own outage, and the client closed as its link returned. Every later change to the room was `pending`, in four runs of six. With the fix, three of three were acknowledged.
The same happened to a client that closed before its sockets with the standbys had opened, as its owner died: six rooms of ten. With the second fix, it was none of five.

**Cause:** the Go client said `leave` only on its sockets. The SDK posts it if none is open.

**Fix:** the Go client posts it too, to the relays of its route. It also posts it to the standbys if its only open socket is with the owner, and so does the SDK.

**Test:** `TestAClientWithNoOpenSocketPostsItsLeaveToTheStandbys` and `TestAClientWhoseOnlySocketIsWithTheOwnerPostsItsLeaveToTheStandbys` in `client`, and "a page whose only open socket is with the owner posts its leave to the standbys" in `web/test/sdk.test.js`.

**Cost:** such a `Close` can take its full second.

**What failed:** nothing was tried in vain.
