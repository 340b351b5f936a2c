# A node that could not see a return to a snapshot billed time twice

**State:** fixed.

**Found by:** a model, as two of 6,000 seeds. It then stood in the promises as an assumption.

**How it showed:** the first node to start had no file from after the snapshot. Its book made a further bill, with time that the lost history had billed.

**Cause:** to that node, the return looks like a power cut.

**Fix:** late time from before a stop of all nodes [waits for every relay](../rollbacks.md#a-node-that-cannot-see-the-return), and the time by which two bills with one ID differ is shown.

**Cost:** no write. After a power cut, further bills wait until every relay has started or is forgotten.

**Tests:** `TestARelayThatCannotSeeAReturnToASnapshotBillsNothingTwice`, `TestLateTimeFromBeforeAStopIsBilledOnceEveryRelayHasStarted` and `TestOneRelaysRestartWaitsForNoOther` in `internal/control/bills`.
