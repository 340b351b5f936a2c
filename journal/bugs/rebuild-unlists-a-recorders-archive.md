# After a rebuild, erasures miss a running recorder's own archive

**State.** Fixed.

**Found by.** A model tester, on real processes: [its report](../testers-of-fixes-trials-and-clocks.md).

**How it showed.** The store was rebuilt from a backup older than a recorder, which had its own `--archive` and kept running. It recorded a lesson. `recordings erase` exited 0, and left all 8 files.

**Cause.** A recorder told the cluster of its archive once, at its start. Nodes do the same, but a rebuild restarts them.

**Fix.** A recorder asks every 5 s whether its archive is listed, and lists it again if not. One that has made way for another archive does not, so that a former archive can be forgotten.

**Test.** `TestARecorderNamesItsArchiveAgainInARebuiltStore`.

**Cost.** One read of the store every 5 s for each recorder. An erasure within 5 s of the new store's start can still miss that archive. `forget-archive` does not last while a recorder records there.
