# A late `PUT` makes a deleted room again

**State.** Open.

**Found by.** Listed in the manual as a limit.

**How it showed.** A creation with no deadline lies in a paused node for under 0.8 s, or a proxy sends one twice. The room is made and deleted meanwhile. The late call makes it again. No earlier token works in it.

**Cause.** A room's memory of its calls goes with its record.

**Fix.** None yet. The fence that a deletion writes could carry that memory for a few minutes.

**Test.** `TestACreationThatWasOvertakenByADeletionMakesNoRoom`, expected to fail.

**Cost.** None.
