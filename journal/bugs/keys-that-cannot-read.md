# A recorder whose key could not read announced nothing

**State:** fixed. No release had it.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** with a key that may write, list and delete, the files were stored and no `recording.ready` came.

**Cause:** a recorder had never read a file. It now read the marker and each take's closing note, and gave up when refused.

**Fix:** it goes by the note that it has worked out itself, and knows the bucket by its location. After an erasure it judges a session's notes by when they were stored.

**Test:** `TestKeysThatCannotReadStillAnnounceATake` in `internal/egress/recording`. `TestABucketThatRefusesReadsIsKnownByAListing` in `internal/egress/archive`.

**Cost:** with such a key, late files repeat the first event's ID. Notes from before an erasure stay if they land over 5 s after it and their recorder dies before its check.

**What failed:** nothing.
