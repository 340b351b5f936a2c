# One disk that took no writes kept the store down after a cold start

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** all three nodes were killed, and one disk came back read-only, frozen, or full with no store on it. The two sound members waited for it until it was mended (3 of 3 for each).

**Cause:** a cold start compares all three disks, which takes only reads. But `serve` ended if it could not lock its directory, and a member cleared up old files before it opened its port.

**Fix:** a member writes nothing before it answers. If the disk refuses the lock, or hangs, the node runs a member that only reads, and tries again each second (`internal/store/member/unwritable.go`).
The rule for choosing a disk is as it was. The unwritable disk is compared by what it holds, and is copied if it is the best. One whose reads fail counts as damaged, and one whose reads hang is still waited for.

**Test:** `unwritable_linux_test.go` in `internal/store`. Where the faulty disk can be read, it is the only one with an acknowledged room. A pipe stands in for the frozen disk, and the other two tests need the right to mount. A real frozen ext4 was tried by hand.

**Cost:** a member of several whose `--data-dir` is on a read-only file system by mistake no longer exits, unless it [holds no store](unmounted-volume-as-an-empty-disk.md). It logs `store member cannot write`, and `/readyz` fails. A hanging lock delays `serve` by 4 s.

**What failed:** going on with two disks after a timeout was not built. One of the two may be old, and the silent one may then hold the only copy of a change.
