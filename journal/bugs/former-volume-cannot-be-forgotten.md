# Erasures failed after a change of volume, and the advice did not help

**State.** Fixed: the refusal now names the remedy.

**Found by.** A model tester, at 63b62c25, on real processes: [its report](../testers-of-fixes-volumes-and-spools.md).

**How it showed.** Root marked a new volume with a umask of 077, and the node ran as another user. `recordings erase`, run by root, failed and advised `forget-archive`. That answered only "is this node's archive", so erasures went on failing.

**Cause.** Since [each volume at a path must be reached](new-volume-hides-the-former.md), the node must read the marker to tell the present volume from former ones. It did not say when it could not.

**Fix.** It says so. Once the node may read the marker, `forget-archive` works with no restart. The manual has the marker made by the archive's user.

Three other messages misled, and are reworded:

- A failed erasure advised `--archive` for a former volume, though the node's part fails until that is forgotten.
- `forget-archive` of the present path said that erasures no longer look there.
- A failed erasure advised deleting a spool, and left out that it then fails for up to 15 minutes more.

**Test.** `forget-archive` and its test are gone. `holders forget` takes an ID and reads no marker: `TestEraseFailsWhileTheArchiveIsNotMountedOrAnotherVolumeHasItsPath`.

**Cost.** None. A node that may not read the marker still cannot see a change of volume, so its `DELETE /report` passes. The known issues name that. It has no test of its own.
