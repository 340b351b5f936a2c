# Lessons stayed silent for good after their store went back

**State.** Fixed for clients that send `seen`, as the SDK and the Go client do. A client of 4f52032 or earlier is still stranded until it joins again, unless its room has a newer client with as high a route.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** An external etcd was restored from a snapshot, and every node restarted. 10 of 12 people then had neither media nor an error. A store of one that started from an old disk did the same.

**Cause.** A snapshot keeps tokens valid, but takes epochs and revisions back. Clients ignore every route that is not above their highest, and no relay learnt what that was.

**Fix.** Each dial names the highest route that the client has seen. Routes are stored before they are sent, so one above the record proves that the store went back.
The node then releases the room, as it does one whose relays are dead, and places it at an epoch from the clock, as a restore does. The client's number is never stored.
That happens to a room once in a node's run, so a liar cannot keep it moving. A second such claim, or one beyond the clock, gets [`unavailable`](honest-seen-beside-bcdecc3.md).

**Test.** `TestALessonPlaysAgainAfterAStoreOfOneStartsFromAnOldDisk` in `internal/lab/control`, `TestARoomOutrunsARouteAboveItsRecordOnceInANodesRun` in `internal/control/cluster`, and "each dial names the highest route so far" in `web/test/relays.test.js`.
`TestAClientThatNamesNoRouteIsSentAHigherOneAfterAnOldDisk` in `internal/node` plays an earlier client, and is expected to fail.

**Cost.** One more query parameter, which older relays ignore. A member who lies can make their own lesson reconnect once after each start of a node.

**What failed.** The first test took only the revision back, on one node, and passed without the fix: a client does accept a welcome from the owner that it expects. Judging by a stay's `age` would need no change to clients, but a rolling restart looks the same, and would interrupt lessons. Narrowing that to clients whom the record does not list was reasoned through, and not built: it misses a snapshot taken during the lesson, and still matches a first join that spans a restart.
