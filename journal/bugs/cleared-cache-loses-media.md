# Clearing the cache left a recorder without a spool

**State:** fixed.

**Found by:** a model tester.

**How it showed:** after the user's cache directory was cleared, an outage of 4 s cost 17 s of every track.

**Cause:** the spool's folder was made once.

**Fix:** it is made whenever a file needs it. Within a second it is locked, labelled and counted again.

**Test:** `TestASpoolOutlastsTheClearingOfItsDirectory` in `internal/egress/archive`.

**Cost:** none.

**What failed:** nothing.
