# With a relative `archive`, an adoption has no effect

**State.** Fixed.

**Found by.** A model tester of [the fix that caused it](trial-cluster-erases-production.md), on real processes: [its report](../testers-of-fixes-trials-and-clocks.md).

**How it showed.** The nodes had `--archive ./disks/new`, and `recordings adopt-archive` ran in another directory. It exited 0, but `DELETE /report` went on failing. `recordings erase` failed there too, even with no former archive.

**Cause.** A node named its archive as the setting was typed, and each command read that against its own directory. So the adoption named an heir that nobody had.

**Fix.** A node names a directory by its full path.

**Test.** `TestANodeNamesItsArchiveByItsFullPath`.

**Cost.** A recorder that has no `--archive` now uses the node's directory, where it used the same relative path under its own.
