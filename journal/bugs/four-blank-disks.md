# Four empty disks of five found a new store while the fifth member is away

**State:** open. The promise covers one bad disk, and the fifth disk's data is kept.

**Found by:** a model-run outside test of ce391a4, as a lead.

**How it showed:** with all five nodes killed and four disks emptied, those four were ready in 4 s, with no rooms. The fifth then copied them, and kept its own database as `store/earlier` (1 of 1).

**Cause:** four of five members are enough to start. Four empty disks are also what a first start or a rebuild looks like while one machine is off or cut off, and nothing tells these apart.

**Fix:** none. Waiting for all five would keep a rebuild waiting for a machine that is gone. Had the fifth been running, no member would have started.

**Test:** `TestFourEmptyDisksDoNotOutvoteTheAbsentFifth` in `internal/store` is expected to fail. That the fifth disk can still be salvaged must hold.

**Cost:** none.

**What failed:** nothing was tried.
