# The test of full disks took a stall of the machine for their doing

**State:** fixed. The fault was the test's.

**Found by:** a full run while the host took 60% of the CPU. A model traced it.

**How it showed:** `the lesson moved`, and the store was ready only 30 s after there was space.

**Cause:** with each process stopped at random for 60% of the time, the same happened in 1 of 2 runs. The move's cause was `starved`: a lesson left a relay that stood still, as it should.
Three refusals in a row also came before any disk had stopped a member.

**Fix:** the test watches for stalls (`internal/lab/stalls`). With none, it allows no move. With one, it still allows none for `storeless` or `drain`, which are what a full disk could cause.
It goes on writing until a log names the full disk.

**Test:** `TestFullDisksStopOnlyTheStoreUntilThereIsSpace` in `internal/lab/control`.

**Cost:** a run with a stall of 80 ms does not notice a wrong move for another cause.

**What failed:** the long wait for the store was first put down to members that reset streams, resign or hurry elections. With those switched off, a cluster that was stopped as often did about as well.
It was more likely [a member that stayed out](woken-member-stays-out.md): the store was ready after 55 and 33 s before that fix, and after 9 s twice with it.

**Since then:** a run that needs such an allowance [has no verdict](../testers-of-fixes-stolen-time.md), and none is made on a host that steals nothing.
