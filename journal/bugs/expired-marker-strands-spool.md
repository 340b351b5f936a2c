# A bucket that had lost its marker was refused its spool

**State:** fixed. No release had it.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** `.brightrelay-archive` was removed, as a lifecycle rule would. After the recorder's restart, all 9 spooled files stayed on its disk.

**Cause:** the next recorder wrote a new marker, and so the same bucket had another ID.

**Fix:** a bucket's location and server also identify it. Only a directory can have another volume mounted in its place.

**Test:** `TestABucketWithANewMarkerStillGetsItsSpool` in `internal/egress/archive`.

**Cost:** a bucket that is made again under its name gets the earlier one's spool.

**What failed:** nothing.
