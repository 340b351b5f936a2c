# A late call made a deleted room again, or deleted its successor

**State.** Fixed.

**Found by.** The first was listed in the manual as a limit. A model-run tester of the operator's tools found the second.

**How it showed.** A creation lay in a paused node while the room was made and deleted, and then made it again. Behind nginx, the first copy of a deletion arrived within its deadline, and deleted the room that had been made since: 2 to 9 rooms of 10, in 4 of 4 runs.

**Cause.** A room's memory of its calls went with its record.

**Fix.** A deletion, and any change to a missing room, stores the calls under `calls/ROOM`. A new record starts with them. The store's sweep drops those keys after three to six minutes. Earlier releases ignore them, so they stay for as long as a node of ce391a4 is the one that sweeps.

**Test.** `TestACreationThatWasOvertakenByADeletionMakesNoRoom` and `TestAProxysLateCopyOfADeletionDeletesNoLaterRoom` in `internal/control/api`, and `TestAMissingRoomsCallsAreKeptUntilASweep` in `internal/store`.

**Cost.** One more key is read for each change of a room, and written for each deletion. A caller who deletes a room and makes it again with the very same call, over a connection that has been idle since before the first, gets one `unavailable`.

**What failed.** Two other places for that memory were dropped on paper. Fences are shared between rooms, so one deletion would erase another's. A closed record that stays would leave pages of `rooms list` short.
