# An empty mount point passed for the archive

**State:** fixed.

**Found by:** a model-run outside test of recordings, and a model tester for the new machine.

**How it showed:** 12 s of a lesson lay beneath a volume that had been unmounted for that long. A new machine without the mount wrote everything there.

**Cause:** any directory counted as the archive.

**Fix:** an archive has a marker file, and a process that has seen it requires it before each call and after each write. The cluster remembers each location that a node or a recorder has used, so a new machine writes no second marker.

**Test:** `TestAVolumeThatGoesOrIsSwappedTakesNoFile` in `internal/egress/archive`. `TestOnlyTheFirstOfferAMoveAndARestoreIntoNoRoomsNameTheArchive` in `internal/control/api`. `TestANodeTakesNoEmptyMountPointForTheArchive` in `internal/node`.

**Cost:** an empty archive at a used path needs its marker made by hand.

**What failed:** a marker alone cannot tell a new machine from a first use. The first process of a new or restored store is believed, since nothing else is known then.
