# While a recovery waited, reads of attendance left out its visits

**State:** fixed.

**Found by:** [a model tester](../testers-of-the-ledger.md#leads).

**How it showed:** after a return to a snapshot, `attendance` and `lessons` answered 200 without the suspended lesson.

**Cause:** they read only the record and its pages. Those also lack every lesson that began after the snapshot, so a test for a suspended one would not have been enough.

**Fix:** a read that touches the lost period gets 503 until its room is recovered, and the answer names the relays that are awaited. Earlier and later periods are answered. A store that has never gone back does no more reads.

**Test:** `TestVisitsThatARecoveryMayBringBackAreNotLeftOutInSilence` in `internal/control/api`.
