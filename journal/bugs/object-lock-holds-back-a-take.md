# Under Object Lock, erased files stayed readable and held back their take's event

**State:** fixed.

**Found by:** a model tester, by reading.

**How it showed:** on SeaweedFS with a legal hold, `erase` failed with "access denied", and the files could still be listed. By reading, a recorder would try for ever to remove its own, and never announce the rest of the take.

**Cause:** a version that may not be removed counted as any other failure.

**Fix:** if the bucket says that it has Object Lock, such files are hidden by a delete marker. `erase` still fails, and says to repeat it when their retention has ended. Recorders go on.

**Test:** `TestRemovalsInABucketLeaveNoVersionOrFail` in `internal/egress/recording`.

**Cost:** the key must be allowed to read the bucket's lock configuration, or all is as before.

**What failed:** hiding after any refusal was ruled out. With a key that only lacks a permission, versions would stay with no alert.
