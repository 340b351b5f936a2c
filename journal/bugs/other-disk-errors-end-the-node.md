# A disk that refused writes with another error kept the store down after a cold start

**State:** fixed. It was left by [the fix for a read-only disk](cold-start-beside-an-unwritable-disk.md). This fix in turn let [a missing volume pass for an empty disk](unmounted-volume-as-an-empty-disk.md).

**Found by:** a model-run outside test, from the code.

**How it showed:** one member's directory was made immutable, and all three nodes were started. That node exited, and the others waited for it (1 of 1). `ESTALE` and `EUCLEAN` take the same path.

**Cause:** `isDiskFault` listed four errors, and took any other for a wrong setting.

**Fix:** any error of the system is the disk's, unless it says that the path is wrong or that the user may not use it (`EACCES`). The disk is then compared by what can be read, as after `EIO`.

**Test:** `TestOnlyAWrongPathOrADirectoryInUseIsNoFaultOfTheDisk` in `internal/store/member`. The immutable directory was run again by hand.

**Cost:** a member of several on a file system with no locks logs `store member cannot write`, where it exited.

**What failed:** on paper, ending the node for no error at all. A dangling link to a volume that is not mounted would then answer as an empty disk.
