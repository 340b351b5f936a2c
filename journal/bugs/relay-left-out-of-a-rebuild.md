# A relay that was cut off during a rebuild served a removed member

**State:** partly fixed: for the lessons that the backup shows. Of the rest, a relay that was registered at the backup could be waited for, and a later one cannot.

**Found by:** the audit, in its generated rounds.

**How it showed:** the store was rebuilt and restored while one relay was cut off and left running. A removal was acknowledged, and that relay went on forwarding to the member until it reached the new store.

**Cause:** a restore dropped all that the backup knew of relays, so no change waited for any.

**Fix:** a restored room lists as a former owner each relay that carried its media in the backup, unless that relay has registered with this store (`Room.AwaitCarriers`). The restore and each change to that room are `pending`, and name the relay, until it is back or forgotten. No client's word ends that wait, since others may have joined. A backup that is salvaged from a disk shows nearly every lesson that ran when the quorum was lost.

A lesson that began or moved after the backup is in no record that the new store has, and its relay may be in none either. The new cluster gets the same packets whether or not that relay exists, so it would have to keep every change pending for ever. Only the operator can know, and the runbook's first step is to stop every node.

**Test:** `TestChangesToARestoredRoomWaitForARelayThatMayStillCarryIt` in `internal/node`. Its last part plays a lesson that began after the backup, and is expected to fail.

**Cost:** a backup with running lessons that is restored where one of their relays is not registered, as on new machines, stores every room and then exits with an error. `relays forget` for each relay that it names ends that.

**What failed:** nothing that was built. A backup could name every registered relay, and each restored room wait for those that have not come back. As former owners that is a copy of each room for each such relay: 5.5 million for 150,000 rooms, if 37 of 40 relays have yet to start. One mark in the registry, as in an upgrade, would avoid that, and is untried.
