# The API clients' list of rooms leaves out a damaged room in silence

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** `GET /v1/rooms` named one of three rooms in `unreadable`. `rooms()` in Node.js and `Rooms` in Go gave the other two, and no error (2 runs of 2). With no damage they gave all three.

**To repeat it:** Make three rooms on an external etcd. Change one bit of a member's name in one room's record. List the rooms with either client.

**Cause,** by reading: `rooms` in `web/sdk/server/api.js` and `Rooms` in `client/api.go` ignore a page's `unreadable`.
