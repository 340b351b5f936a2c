# A client's `leave` was lost if the relay that heard it did not go on to own the room

**State:** Fixed, also for a crash of that relay. A word that has not left its machine, in the first 250 ms, counts as never said.

**Found by:** a model-run outside test of ownership and takeovers.

**How it showed:** a relay was killed, a student left, and the new owner was drained a second later. The room's changes stayed `pending` for good (4 of 4 runs).

**Cause:** a word counts only after 3.5 s, and lay in one relay's memory until then. Only an owner stored it. A drain, a SIGTERM, a takeover by the other standby, or one that came a minute later all lost it. A refused client's `leave` was tried once, and lost if the takeover came after that.

A `leave` on a dial that was still waiting for the store was read only if it beat the closing of the refused socket. A model-run outside test of the core under faults found that, and the minute.

**Fix:** a socket that is refused for now is read for 250 ms more. A relay keeps each word until a record shows that it matters no more (`room.Departure`). What it cannot store as the owner goes to `Cluster.Left`, which stores it from any node, and tries each second while the room still lists the client under its owner. A relay that is stopping waits for that. The model was changed first, to let any relay store a word, and stays safe.

Against a crash, a relay gives a copy of a `leave` to one live peer at its next upkeep, if a former owner lists that client, or if the word came by no session. The peer counts the 3.5 s anew, and stores it like its own. A `switched` needs no copy, since its client says it again.

**Test:** `TestADepartureThatThisRelayCannotStoreAsTheOwnerIsPassedOnOnceItIsInForce` in `internal/control/lesson`. `TestALeaveIsStoredThoughItsRelayStopsRightAfterIt` and `TestALeaveOnADialThatWaitsForTheStoreCounts` in `internal/node`.
`TestALeaveIsStoredThoughItsRelayCrashesRightAfterIt` there crashes the relay 1 s after words on sockets, and after posted ones.

**Cost:** a stop may take up to 6.5 s longer. A word that waits for a takeover costs a read of the store each second. A copy costs a share of one call to a peer, and a read there. A peer of 4f52032 or earlier drops it.

**What failed:** taking the client off the owner's list from any node was considered. It would spare the reads, but a client that used its id again would then play unlisted. If the owner is dead, and the one relay that heard a `leave` crashes before it has copied it, that client counts as one that vanished. So does a Go client that has no open socket when it leaves. The SDK then [posts its word](firefox-loses-its-leave.md).
