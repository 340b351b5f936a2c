# A restore of the archive that failed brought an erased child back

**State:** fixed.

**Found by:** a model tester.

**How it showed:** `archive move BACKUP PRESENT` failed on one entry, or was interrupted. The child's name was in the rosters again, and the erasure was still `done`.

**Cause:** the copy left out only whole folders, and relied on its last step to have the erasures applied again.

**Fix:** each file passes the target's notes as it is copied, and the move is a holder while it runs: see [the design](../one-filter.md).

**Test:** `TestARepeatedMoveBringsBackNoSoundThatWasErased` in `internal/egress/recording`. `TestAFileOnItsWayIntoAnArchiveLosesWhatThatHasErased` in `internal/egress/report`. `TestAMoveIsAHolderForAsLongAsItCopies` in `internal/egress/archive`.

**Cost:** erasures that come during a move are pending until it ends. After a kill they wait for a repeat, or for `holders forget`. A room with any erasure has its videos made again.
