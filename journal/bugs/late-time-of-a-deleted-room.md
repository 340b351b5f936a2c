# A room's deletion lost the time that only an absent relay had heard

**State:** fixed.

**Found by:** [a model tester](../testers-of-the-ledger.md#leads), by reading.

**How it showed:** a room was deleted while a former owner was cut off or down. That relay's time was never billed, whether the room stayed gone, was made anew or was restored. The model lost time in 41 of 150 runs.

**Cause:** late time is a book less the stored visits, and those went with the room.

**Fix:** a room [leaves its visits](../books.md#a-deleted-room) for three days, if a relay may have heard more.

**Tests:** `TestADeletionLosesNoSecondThatABookHasAndBillsNoneTwice` and `TestARealStoreBillsADeletedRoomsLateTimeOnce` in `internal/control/bills`.
