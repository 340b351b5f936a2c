# No store was founded if the first member's disk took no writes

**State:** fixed for a disk that is full or frozen when its member starts. 4f52032 and 1fc6ab4 have it.
Open for an empty disk that is read-only: the node [now exits and says why](unmounted-volume-as-an-empty-disk.md), and the others wait for it.

**Found by:** a model-run outside test of the fix for a cold start beside a disk that takes no writes.

**How it showed:** with three empty disks, of which the first member's was read-only, the others waited for it to found the store (2 of 2).

**Cause:** the founder was always the first member by name.

**Fix:** it is the first whose disk takes writes (`found` in `internal/store/member/decide.go`). Every member must still answer, with an empty disk.
A disk can be mended at any moment, so a founder first says in its answers that it is one, and then asks all again. It yields to any other that says so. Of two founders, at least one therefore hears of the other.
A member of an earlier release never says that it cannot write, and is not passed over.

**Test:** `TestAStoreIsFoundedThoughTheFirstDiskTakesNoWrites` in `internal/store`. In `internal/store/member`, `TestAMemberSaysThatItFoundsTheStoreAndThenAsksAgain` and `TestOneMemberFoundsTheStoreWhicheverDisksTakeWrites`.
`TestAStoreIsFoundedThoughAnEmptyDiskIsReadOnly` in `internal/store` is expected to fail.

**Cost:** one more survey at the founding.

**What failed:** only passing over the first member. Without the second survey, the test's member founds a store beside another.

**Why the rest stays open:** two empty disks beside a read-only directory with no store are also what a cluster shows that has lost two disks, and whose third volume is not mounted.
No member can tell the two apart. Founding in the second case would deny every acknowledged room while a disk still holds them. Waiting in the first costs a new cluster its start, with a message that names the directory.

**Also fixed:** a model-run outside test of the fix found two more ways (2 of 2 each). With 40 MB free, the first disk passed the probe of 16 MB, and its member then failed again and again to make a log of 64 MB. And a disk that froze while its member waited for the others still founded, and hung.
An empty disk is now probed for the log's size too, and again just before founding. The tests are `TestAStoreIsFoundedThoughTheFirstDiskHasNoSpaceForALog` in `internal/store`, and `TestAMemberWhoseDiskFailsWhileItWaitsLeavesTheFoundingToAnother` in `internal/store/member`.
