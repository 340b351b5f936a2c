# A volume that was not mounted answered as an empty disk

**State:** fixed. On an immutable mount point it came with [the fix for other disk errors](other-disk-errors-end-the-node.md), and no release has it. On a read-only one 1fc6ab4 has it, by the code.

**Found by:** a model-run outside test of that fix.

**How it showed:** at a cold start, one node's volume was not mounted, a second disk was old, and the third node had been down. The store started without an acknowledged room.
Once mounted, the sound disk was overwritten (3 of 3; 0 of 2 with 1fc6ab4).

**Cause:** the refusal to make the store's directory was taken for a fault of the disk. The member that only reads then found no directory, and answered as an empty disk.

**Fix:** where writes are forbidden (`EPERM`, `EROFS`) and no store is there, the node exits and says so (`refuseIfUnmounted` in `internal/store/member/unwritable.go`). The others wait for it, as for any node that is down.
That also covers a volume whose mount point is the store's own directory. A mount point that takes writes, or is only full, still cannot be told from an empty disk.

**Test:** `TestAVolumeThatIsNotMountedIsNoEmptyDisk` in `internal/store`, which needs the right to mount. The immutable mount point was run again with real nodes.

**Cost:** a disk that really is empty and read-only looks the same. Its node exits, and a cold start or [a founding](first-disk-read-only.md) waits until it is mended or replaced.

**What failed:** on paper, marking such an answer so that it counts only for a founding. Earlier releases would ignore the mark, and a founding too can hide what the volume holds.
Read, and not played: if a volume is unmounted under a member that only reads, that one answers as an empty disk until the node's next try, up to a second later.
