# A record that could not be read was taken for an empty one

**State:** fixed.

**Found by:** a model's reading of the code.

**How it showed:** in tests only. With the record of left-out relays damaged, a removal was acknowledged without the wait, and a backup listed none of them.

**Cause:** the decoder logged the damage and went on with nothing. The record of a deleted room's last calls did the same, so a late call could have made the room again.

**Fix:** an unreadable list counts as naming one relay, `unknown-relays`. It is awaited, alerted on, backed up and forgotten like any other. A backup names it too if an entry of the registry is damaged, since that may be in the name.
Unreadable calls fail every change to their room, until they are swept or the room is deleted again.

The other records were read for the same mistake. A room fails its calls, a relay drops a room whose copy is damaged, and a damaged handover releases the room.
A damaged count of epochs falls back on the clock, as in a rebuilt store. These stay as they are. So does a salvage after a damaged page, which may lack a relay as it may any room, and fails with that warning.

**Test:** `TestChangesWaitForTheOperatorIfTheRecordOfWaitsCannotBeRead` in `internal/node`, and `garbled_test.go` in `internal/store`.

**Cost:** such damage needs one command from the operator, where there is no other member to answer.

**What failed:** on paper, letting a restore mend the record. It may be of another backup than the one that named the relays.
