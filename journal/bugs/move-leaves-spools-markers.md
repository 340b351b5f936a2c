# `archive move` left the markers of spools behind

**State:** fixed, and never released.

**Found by:** a tester (a model), by reading, and then on the real programs.

**How it showed:** a spool died with a child's files after a snapshot of the store. The archive was moved, and then the store went back with every node's disk. An erasure did not wait for that spool.

**Cause:** a move copied no [marker of a spool](../disks-and-jobs.md). A running recorder marks the new archive by itself, and one that is down cannot.

**Fix:** the move copies them before it switches. A later repeat copies none, since the former archive may by then have markers that are spent.

**Cost:** one write for each spool.

**Test:** `TestAMoveTakesTheMarkersOfSpoolsAlong`.
