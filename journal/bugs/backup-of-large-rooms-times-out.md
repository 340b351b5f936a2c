# A slow machine could never back up rooms with years of large lessons

**State:** fixed.

**Found by:** a model that traced a chance failure of `TestYearsOfAttendanceSurviveABackupAndItsRestore`.

**How it showed:** a store of one had 16 rooms, each with 500 lessons of 200 people. On one core, with each process stopped for half of the time, 4 of 4 backups got `the store has no quorum`. On three free cores they took 2 s.

**Cause:** attendance was read 500 lessons at a time, whatever their size, and for 16 rooms side by side. That is 150 MB, which had to arrive within one call's 2.5 s. A repeat asked for the same.

**Fix:** the first read takes 16 lessons, and each later one as many as should make 256 kB. All are of one revision. The same case then gave 4 of 4 backups, in 11 to 37 s.

**Test:** `TestAttendanceIsReadInFewSmallPiecesOfOneRevision` in `internal/store`. It counts bytes and reads, and not time.

**Cost:** a room with over 16 lessons takes at least one more read of the store, in a backup and in a call for its attendance.

**What failed:** this alone does not steady the test that led to it. Its rooms are far smaller, but under the race detector its calls took up to 0.9 s on a shared core, and its restore's writes 0.4 s.
It now repeats a call whose answer says to, as `brightrelay backup` and `restore` do.

**Since then:** a run that needs such an allowance [has no verdict](../testers-of-fixes-stolen-time.md), and none is made on a host that steals nothing.
