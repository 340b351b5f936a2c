# A report is lost with the two relays that keep it

**State.** Fixed.

**Found by.** A model tester, at a952c4fe.

**How it showed.** With no archive, a report was gone once both of its relays were, even if they had been drained and stopped in good order, or lost far apart.

**Cause.** A part was written to two disks once, and never looked at again.

**Fix.** A minute after the living relays have changed, and each hour, a relay offers the names of its files to the others and sends those that none has. One that is drained or stopped moves its files to two that stay. It takes itself off the list only if its disk is then empty, so what it keeps is named as missing.

**Test.** `TestRelaysThatLeaveTakeNoReportWithThem`, `TestADrainMovesOnlyWhatOtherDisksHaveSpaceFor`, `TestALostReplicaIsMadeAgainAndNoThird`.

**Cost.** A stop may take 10 s longer, and a relay with many reports then stays listed. One that is away for over a minute leaves third copies until they expire. The time to move a full disk has not been measured.

**What failed.** Comparing names alone would double the files, since a relay and its partner divide the same entries at different times. A relay counts as having a file if its parts cover that period.
