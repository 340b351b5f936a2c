# A test of unreadable rooms failed on a swamped machine

**State:** fixed.

**Found by:** the project's own test runs.

**How it showed:** `TestDeletingAnUnreadableRoomWaitsForTheRelaysThatHoldSoundCopies` failed once with "no quorum".

**Cause:** the test was wrong. It did not repeat a call that was answered `unavailable`, as every caller must.

**Fix:** it and its neighbour repeat those calls, like the other tests of the store. They assert what they did.

**Test:** those two, in `internal/store`.

**Cost:** none.

**What failed:** the failure was not reproduced.
