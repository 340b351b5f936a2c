# A room's next lesson stayed in the region of the last

**State:** Fixed.

**Found by:** a model tester.

**How it showed:** after a change of `region`, the next lesson ran where the last one had.

**Cause:** a room that had been used in the last ten minutes counted as in mid-lesson, and so stayed on the relay that its first member reached.

**Fix:** once a lesson has ended, a relay keeps a room that names a region only if no nearer one has space. A room that names none still keeps its relay for a minute.

**Test:** `TestAChangeOfRegionAppliesToTheNextLessonHoweverSoonItFollows` in `internal/control/cluster/plan`.

**Cost:** such a lesson's first join is redirected once.

**What failed:** nothing was tried in vain.
