# A read of attendance was wrong in a move or a cut, and visits were estimated with no fault

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** a visit of 30 s read as 0 s after a failover. A node that could not call a sound owner showed 16 s for 5. Removing a member and adding them at once marked their visit as estimated, and added up to 12 s.

**Cause:** a new owner knew nothing of the past. `Cluster.Stays` guessed when its call failed. `Track` ended a barred visit itself if the member counted again.

**Fix:** a standby has [its own evidence](absences-billed-as-exact.md). A read answers `unavailable` unless the owner does, or all of the room's relays are dead. A barred visit waits for the owner, and so does a deletion, for up to 1 s.

**Test:** `TestAttendance` in `internal/store/room`, and `TestBillsMatchThePacketsThroughMovesOutagesAndBars` in `internal/control/lesson`. `TestAReadOfAttendanceWaitsOutAMoveAndNeverGuesses` in `internal/control/api`. No test in the project cuts one node from the owner during a read.

**Cost:** a read waits up to 4 s for an owner, and can then get 503. Deleting a room in mid-lesson takes about 0.25 s longer.

**What failed:** nothing was tried in vain.
