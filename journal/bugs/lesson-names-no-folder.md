# A lesson's `recording` was no path

**State:** fixed.

**Found by:** a model tester.

**How it showed:** with `AWS_ENDPOINT_URL`, it was `s3://lessons/prod at http://…/rooms/weekly/recordings/`.

**Cause:** the archive's stored name includes its server.

**Fix:** the lesson has the location alone.

**Test:** `TestAPlaceGivesBackItsLocation` in `internal/egress/archive`.

**Cost:** none.
