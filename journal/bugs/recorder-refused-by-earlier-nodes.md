# A recorder recorded nothing beside nodes of 0.7

**State:** fixed, and never released.

**Found by:** a tester (a model), on the real programs.

**How it showed:** with a new recorder and three nodes of 0.7, a lesson left no file. The recorder's log had only "erasures will be applied later". That is the state if recorders are upgraded first, or rolled back last. The build before recorded the same lesson.

**Cause:** the [generation of a disk](../disks-and-jobs.md) went in the query, because 0.7 refuses an unknown field of the body. It refuses an unknown parameter too. So the spool was never listed, and took no lesson. Any one upgraded node hid this, since a recorder asks several.

**Fix:** the generation goes in the header `Brightrelay-Generation`, which 0.7 ignores.

**Cost:** none.

**Test:** `TestARecorderWorksBesideNodesOfTheReleaseBefore` and `TestACallCarriesItsDisksGeneration`.
