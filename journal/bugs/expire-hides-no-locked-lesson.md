# Under Object Lock, an expiry hid no media

**State:** fixed.

**Found by:** a model that read Amazon's rules, and a model tester.

**How it showed:** `recordings expire` said that the files were hidden, and the lesson was still listed and exported.

**Cause:** it stopped at the first locked file, which was the take's note. The test's lesson had none.

**Fix:** it goes on past a lock, and reports that only if nothing else has failed.

**Test:** `TestRemovalsInABucketLeaveNoVersionOrFail` in `internal/egress/recording`.

**Cost:** none.
