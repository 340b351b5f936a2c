# Four empty disks of five founded a new store while the fifth member was away

**State:** fixed.

**Found by:** a model-run outside test of ce391a4, as a lead.

**How it showed:** with all five nodes killed and four disks emptied, those four were ready in 4 s, with no rooms. The fifth then copied them, and kept its own database as `store/earlier` (1 of 1).

**Cause:** four of five members were enough to start. That is right for comparing disks, of which one may be bad. But four empty disks look the same at a first start and after a loss, and only the fifth can tell.

**Fix:** a store is founded only when every member answers, and none has a disk that has been used. A disk that has seen no election counts for no more than an empty one, since it may be an old copy.
If the fifth comes back with rooms, all wait for the operator, who salvages it. Three members always had to answer all.

**Test:** `TestFourEmptyDisksDoNotOutvoteTheAbsentFifth` in `internal/store`, and `TestOnlyTheFirstFoundsAStoreAndOnlyIfAllArePresent` in `internal/store/member`.

**Cost:** the first start and the rebuild of five members wait for all five. A machine that is gone is replaced under its name, or all get a new `--store-members`, which must have 1, 3 or 5 names.

**What failed:** we had thought that this rule would keep a rebuild waiting for good. But a rebuild empties every disk, so it is free to change the list of members.
