# A take that lies in two archives is announced for only one

**State:** fixed by [one archive](../one-archive.md). Only a move changes it, and the event waits until that has copied the take. `TestATakeThatRunsThroughAMoveIsWholeInTheNewArchiveWhenItIsAnnounced` shows it. The rest of this entry is from before that.

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** a recorder was restarted with another archive in mid-lesson. `recording.ready` named only the new one, whose manifest listed the first part as lost, in 2 of 2 runs.
Once, a recorder of the former archive was still running. It sent an event with the same `webhook-id` and another `location`, which a receiver drops as a repeat. No file is lost.

**Cause:** `announceRecording` makes the ID from the room and the take, without the location. A take's mark is in its own archive, where no recorder looks any more.

**Fix:** none. The manual says to change the archive between lessons. Putting the location in the ID would mend only the second case. It would also give a take two IDs during an upgrade, or where recorders mount one archive at different paths.

**Test:** one that was expected to fail, for the second case.
