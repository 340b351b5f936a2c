# A policer that passes single packets freezes the picture

**State:** open. [Policers with a deeper bucket](../policers.md) are found and followed.

**How it shows:** behind 800 kbit/s and a bucket of 10 ms, video has about 100 kbit/s and freezes 8% of the time, in `sim`.

**Cause:** a browser sends a frame's packets together, and such a policer drops all but the first or second at any rate. [The cap](../overload.md#policers) lowers the rate until most frames are one packet. A keyframe is still several.

**Test:** `TestAPolicerOfSinglePacketsLeavesAMovingPicture` in `internal/lab/edgecases` is expected to fail.
