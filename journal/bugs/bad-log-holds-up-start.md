# A running member's damaged log kept sound members from starting

**State.** Fixed.

**Found by.** A model-run outside test of the store.

**How it showed.** The two others restarted, and waited for it for good. With one restart and a far third member, the near one was asked for a copy without end.

**Cause.** A member that could not read its log gave no status, and did nothing about it. Only a bad database made a donor be passed over.

**Fix.** Such a member checks its disk, and starts again as damaged. A donor is passed over after any failed copy.

**Test.** `TestABadLogOfARunningMemberDoesNotKeepTheOthersOut`.

**Cost.** After a failed copy, the next survey waits up to 1 s for another donor.
