# The recorder drops a newcomer's first keyframe

**State:** open.

**Found by:** a model tester, on real processes.

**How it showed:** with no fault, the first 1.1 to 1.2 s of a Go newcomer's camera was not recorded, and was listed as `loss`, in 4 rooms of 4.

**Cause,** by reading: media reaches the recorder 100 ms before the roster that says that its member was told. The recorder drops that keyframe, and the next comes a second later.

**Fix:** none tried. The recorder could hold those frames until the roster comes.

**Test:** none yet.
