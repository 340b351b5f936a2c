# A room's deletion lost the time that only an absent relay had heard

**State:** fixed.

**Found by:** [a model tester](../testers-of-the-ledger.md#leads), by reading. Other model testers then showed it on real processes of f56a07b1: 40 s were lost in 4 of 4 rooms that were deleted in a cut, and 30 s in 6 of 6 that were made again after an outage.

**How it showed:** a room was deleted while a former owner was cut off or down. That relay's time was never billed, whether the room stayed gone, was made anew or was restored. The model lost time in 41 of 150 runs.

**Cause:** late time is a book less the stored visits, and those went with the room.

**Fix:** a room [leaves its visits](../lives.md) for three days, if a relay may have heard more.

**Cost:** one put in the write that ends such a room.

**Tests:** `TestTimeAfterALifesEndIsBilledToThatLife` and `TestOnlyALifeThatEndsInDoubtLeavesRemains` in `internal/store/room`. `TestADeletionLosesNoSecondThatABookHasAndBillsNoneTwice` and `TestARealStoreBillsADeletedRoomsLateTimeOnce` in `internal/control/bills`.
