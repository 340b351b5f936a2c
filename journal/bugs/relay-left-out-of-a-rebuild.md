# A relay that was cut off during a rebuild served a removed member

**State:** fixed by [one rule for all waits](../ending-a-wait.md). The patches below are those that it replaced.

**Found by:** the audit, in its generated rounds.

**How it showed:** the store was rebuilt and restored while one relay was cut off and left running. A removal was acknowledged, and that relay went on forwarding to the member until it reached the new store.

**Cause:** a restore dropped all that the backup knew of relays, so no change waited for any. The first fix waited only in the rooms whose lessons the backup showed, but the relay may have begun any other since.

**Fix:** a backup has an `origin`: its store's identity, and every relay that is registered there or still awaited. A restore into another store first writes those names into one record (`internal/store/leftout.go`).
Every change reads that record after its own write, and is `pending` until each relay is heard in the new cluster or is forgotten. That includes rooms that the backup lacks. The record remembers whom it has awaited, so a repeated restore of one backup does not begin the wait again.
A room whose lesson the backup shows also lists its relay as a former owner (`Room.AwaitCarriers`), which is all that an older backup allows.

A relay that the backup does not list is in no record that the new store has. The new cluster gets the same packets whether or not it exists, so it would have to keep every change pending for ever.
Only the operator can know, and the runbook's first step is to stop every node. A backup that is salvaged from a disk lists the relays as of the loss.

**Test:** `TestChangesAfterARebuildWaitForARelayThatWasLeftRunning` in `internal/lab/control`.
The present rule has `TestOnlyTheOperatorEndsTheWaitOfARestore` in `internal/node`.

**Cost:** each change through the API makes one more read, of one member, beside its wait for relays. After a restore into another cluster, all changes there are `pending` until each relay of the backup is back or forgotten. They are stored, and lessons start.

**What failed:** three ways, on paper. Listing each absent relay in each room is 5.5 million copies for 150,000 rooms. Entries in the registry would be taken for relays by earlier releases.
A watch on the record would spare the read, but a node whose watch lags would acknowledge.
