# Someone who left during their join stayed in the lesson

**State:** fixed. Clients of release 0.7 still send no such leave.

**Found by:** Two models that tested the SDK and the Go client.

**How it showed:** A page left, or a Go context ended, 15 to 50 ms into a join. The member then appeared on the roster for up to 5 s. The room's next message waited up to 20 s and failed as `undelivered`, also if they were never shown.

**Cause:** There were three. A client told only open sockets and the relays of a route, though its dial had reached a node. A node dropped a leave that had overtaken its dial. And `dev`'s emulated links refused every posted leave.

**Fix:** Before its first welcome, a client posts its leave to every URL that it has dialled, by `fetch` where there are no beacons. A node passes each leave to the owner, whether or not the client is listed. The owner remembers it for 15 s, refuses that client's dial, and frees the device that the dial's write named. The emulated links pass the post on.

**Test:** The case "past one whose leave overtook their dial" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`, `TestAJoinThatIsGivenUpPostsItsLeaveWhereItHasDialled` in `client`, `TestAPostedLeaveCrossesTheLink` in `internal/lab/gate`, and "a page that leaves before its dial is answered" in `web/test/sdk.test.js`.

**Cost:** A join that fails posts one request to each node that it dialled.

**What failed:** The post alone changed nothing in the real case, and nor did the node's part. Both were blamed on a race, until a log showed that no post had reached a node at all.
Waiting for no unconfirmed device was ruled out by reading. Confirmation is stored lazily, so after a failover a member who is there can look unconfirmed.
Sparing the post where a socket was open, and so had carried a `leave`, brought one ghost back in ten tries. That loss was not traced.
