# A session's first files missed a distant bucket

**State:** fixed. No release had it.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** with a bucket 400 ms away and no space in the spool, 3 of 15 s were recorded.

**Cause:** the look for an erasure and the mark took two round trips out of the second that a direct write has.

**Fix:** a recorder makes both as it joins, 2 s before its first file.

**Test:** `TestTheFirstFilesForADistantArchiveNeedNoSpool` in `internal/egress/recording`.

**Cost:** none.

**What failed:** a mark at the claim would also mark sessions that never join.
