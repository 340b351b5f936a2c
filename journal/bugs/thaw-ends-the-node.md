# A node could exit when its frozen disk thawed

**State:** fixed.

**Found by:** `TestAColdStartBesideADiskWhoseWritesHang`, which failed once in a full run. A model traced it.

**How it showed:** the disk was mended, and the member stayed at `it stopped: <nil>`. It had refused to start, and the test does not print a refusal.

**Cause:** a node that starts on a frozen disk gives up its first try at the directory's lock, and makes a second. Both hang until the thaw, and the first may then hold the lock for a moment.
The second allows a holder 2 s, but counted them from before it hung. So it gave up at once, with `is in use by a running node`.

**Fix:** the 2 s count from the first refusal (`onceReleased` in `internal/store/member/claim.go`).

**Test:** `TestAClaimThatHungStillWaitsForTheHolder` in `internal/store/member`, in virtual time.

**Cost:** none.

**What failed:** the race did not come back on real processes, even with the thaw 2.5 s later (8 runs). The two tries must wake within microseconds of each other, or the first must lose its core in between.
So the cause was found by reading, as the one path to that state which logs nothing.
