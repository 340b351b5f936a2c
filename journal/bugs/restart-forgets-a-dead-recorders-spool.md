# A restart of the relays forgets a dead recorder's spool

**State.** Fixed.

**Found by.** A model tester, at 2ed203ca: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** `RecordingNotStored` cleared at a rolling restart, although a dead recorder's spool had not been uploaded. A restarted relay also accepted `recording.ready` without its wait of 15 minutes.

**Cause.** Relays kept what each recorder holds only in memory, since recorders repeat it. A dead one does not. Its report also lapses after 15 minutes, which clears the alert too.

**Fix.** A relay writes the unstored takes to `spools` in its data directory within 2 s of a change, and its next process goes on with the same wait.

**Test.** `TestARestartedRelayStillWaitsForADeadRecordersSpool`.

**Cost.** One write a minute while a spool has files. If a recorder empties its spool and ends while a relay is down, and none follows it on that machine, that relay waits out the 15 minutes.

**What failed.** Keeping the takes in the store was ruled out: every relay hears each change, and an archive's outage changes thousands.
An alert that never lapses was ruled out too. A lost machine's would stand for ever on each relay and hide the next, as would that of a relay which missed the upload. It needs a command that gives up a spool.

**How it ended.** The store lists each spool as [a holder](../erasures.md), and the alert stands until that is emptied or forgotten. Relays save no list any more. The test is `TestADeadRecordersSpoolCountsUntilItIsOffTheListThoughTheRelayRestarts` in `internal/control/recorders`.
