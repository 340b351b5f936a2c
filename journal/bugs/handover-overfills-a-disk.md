# A rolling restart overfills disks, which then drop reports

**State.** Fixed. No release had it.

**Found by.** A model tester, in the fix of [reports that left with their relays](reports-leave-with-their-relays.md).

**How it showed.** Four disks each held 74% of their `report-disk-mb`. The nodes restarted in turn, and a minute later 22 of 180 reports were gone.

**Cause.** A node took its disk for empty until its first sweep, a minute after its start, so it accepted a whole limit more. Even a disk that was filled only to its limit passed that with its own next lesson, and removed a day while the relay that had restarted was empty.

**Fix.** A node measures its disk at its start, and takes files only after that, up to nine tenths of the limit. Past the limit it moves its oldest days to relays that have space, before it removes any. Meanwhile it vouches for no file.

**Test.** `TestARelayThatHasJustStartedTakesNoMoreThanFits`, `TestADiskThatAHandoverFilledMovesItsOldestDaysOn`, `TestTwoFullDisksDoNotCountOnEachOther`.

**Cost.** A relay whose files fit nowhere stays listed after its stop. A file that found only one new disk counts as dropped.
