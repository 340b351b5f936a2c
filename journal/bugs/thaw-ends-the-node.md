# A node could exit when its frozen disk thawed

**State:** fixed.

**Found by:** `TestAColdStartBesideADiskWhoseWritesHang`, which failed once in a full run. A model traced it.

**How it showed:** the disk was mended, and the member stayed at `it stopped: <nil>`. It had refused to start, and the test does not print a refusal.

**Cause:** a node that starts on a frozen disk gives up its first try at the directory's lock, and makes a second. Both hang until the thaw, and the first may then hold the lock for a moment.
The second allows a holder 2 s, but counted them from before it hung. So it gave up at once, with `is in use by a running node`.

**Fix:** the 2 s count from the first refusal (`onceReleased` in `internal/store/member/claim.go`).

**Test:** `TestAClaimThatHungStillWaitsForTheHolder` in `internal/store/member`, in virtual time.

**Cost:** none.

**What failed:** the race did not come back by itself, even with a later thaw (0 of 8 runs that got that far). It did in 1 of 6 once the first try was made to hold the lock for 100 ms, and with the fix in 0 of 4.
