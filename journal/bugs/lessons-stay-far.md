# Many lessons do not move near their lossy member

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [in one run on nine nodes](../near-the-lossiest.md#on-real-processes), 50 of 126 people stayed in another region than their relay. With no moves, about 84 would.

**Cause:** not traced. Some of them may be right to stay.

**Fix:** none.

**Test:** none. It showed only on real nodes.
