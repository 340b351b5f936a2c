# One member's odd video stopped a lesson's recording

**State:** fixed.

**Found by:** a model-run outside test of recordings.

**How it showed:** a student sent 1,000 keyframes a second of two sizes in turn, and the tutor's sound was not recorded.

**Cause:** each change of size made a file, and a recorder left the lesson once 256 waited.

**Fix:** in 2 s a video begins at most 12 segments, and a microphone 32. Only that track's further frames are dropped, and they are counted. The lesson's own bound is 64 MB.

**Test:** `TestAVideoWhoseSizeKeepsChangingMakesFewFilesAndCostsNoOtherTrack` in `internal/egress/recording`.

**Cost:** none.

**What failed:** nothing.
