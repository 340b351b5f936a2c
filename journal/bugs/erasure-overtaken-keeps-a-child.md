# An erasure that was overtaken left a child in a report

**State:** fixed.

**Found by:** a model tester.

**How it showed:** two children of a class were erased while the bucket refused writes. Both erasures were `done`, and the first child stayed in 8 of 12 reports.

**Cause:** a rewritten part took the number of the job that rewrote it, so an earlier job no longer voided it.

**Fix:** a part keeps its stamp, and gets an edition. `recordings erase --again` repairs an archive, and a relay its own disk: see [the design](../one-filter.md).

**Test:** `TestErasuresLeaveTheSameFileInAnyOrder`, `TestASweepTakesWhomVersion07LeftBehindAndNobodyElse` and `TestARelayRepairsTheDiskThatVersion07LeftAtItsStart` in `internal/egress/report`.

**Cost:** a rewritten part's name is 17 characters longer, and each later erasure of its room reads it again. Version 0.7 reads such parts.
