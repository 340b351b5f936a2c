# An erasure waited for good for a spool that a node of 0.7 had forgotten

**State:** fixed, and never released.

**Found by:** a tester (a model), by reading, and then on the real programs.

**How it showed:** a recorder crashed, and the cluster was rolled back to 0.7, where that spool ended cleanly. After the next upgrade the spool was a holder again, and every erasure waited for it. `holders forget` through a node of 0.7 takes the same path.

**Cause:** the store told a spent [marker](../disks-and-jobs.md) from a lost spool by a note that it wrote when it forgot one. Release 0.7 forgets with no note.

**Fix:** the store writes the note when it lists a spool, too. A recorder leaves a marker only for a generation that the store has noted.

**Cost:** one more key in the write that raises a spool's generation. A recorder that reaches only nodes of 0.7 leaves no marker.

**Test:** `TestASpoolThatTheReleaseBeforeHasForgottenIsNotRecalled` and `TestASpoolLeavesNoMarkerUntilTheStoreHasNotedIt`.
