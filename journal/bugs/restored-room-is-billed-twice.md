# A room that was deleted and restored billed its last lesson twice

**State:** fixed.

**Found by:** two model testers, on real processes of f56a07b1.

**How it showed:** a room was deleted in mid-lesson, and restored by the next command. The time since the backup came again under a new ID: 79 s for 43, in 14 of 38 rooms. A deletion that was pending on a dead relay did the same each time.

**Cause:** a restore kept the closed record's identity and took the backup's creation time. So the relays' books matched the room, and the visits that covered them were gone.

**Fix:** a restored room is [a new life](../lives.md), and evidence counts only for its own.

**Cost:** no write. A restored record has 22 bytes more.

**Tests:** `TestTimeAfterALifesEndIsBilledToThatLife` in `internal/store/room`, and `TestADeletionLosesNoSecondThatABookHasAndBillsNoneTwice` in `internal/control/bills`.
