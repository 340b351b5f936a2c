# One request for a link made 400 reads of the archive

**State:** fixed.

**Found by:** a model that read Go's source, and a model tester.

**How it showed:** a `Range` of 1.4 KB took 400 reads for an answer of 54 KB.

**Cause:** Go's server limits only the total length of the ranges, and a request keeps one piece.

**Fix:** a request for several ranges gets the whole video, as HTTP allows.

**Test:** `TestALinkPlaysOneChildInRangesUntilAnErasure` in `internal/egress/recording`.

**Cost:** none.
