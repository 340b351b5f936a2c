# A restart of the relays forgets a dead recorder's spool

**State.** Open. No fix has been tried.

**Found by.** A model tester, at 2ed203ca: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** `RecordingNotStored` cleared at a rolling restart, although a dead recorder's spool had not been uploaded. A restarted relay also accepts `recording.ready` without its wait of 15 minutes.

**Cause.** Relays keep what each recorder holds only in memory, since recorders repeat it. A dead one does not. Its report also lapses after 15 minutes, which clears the alert too.

**Test.** `TestARestartedRelayStillWaitsForADeadRecordersSpool`, which is expected to fail.

**Left to try.** Write a recorder's unstored takes to the store when they change, and load them at a relay's start. Remove them when it reports none, or another replaces it. For the alert to outlast 15 minutes, the operator also needs a way to give up a lost machine's spool.
