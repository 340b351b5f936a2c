# Two of a bucket's answers were misread

**State:** fixed.

**Found by:** models that read the code and Amazon's rules.

**How it showed:** neither was seen on a real server. Amazon answers 409 to one of two writes that meet, which would fail a link for a minute. A proxy's bare 404 passed for a missing file, so an erasure would remove the classmates' share of it, and a move would skip it.

**Cause:** only 412 counted as a lost race, and the S3 library takes any 404 for a missing key.

**Fix:** a 409 is tried again. A 404 with no request ID counts only if a listing agrees.

**Test:** `TestAWriteThatMeetsAnotherLearnsWhoHasWon` and `TestAProxysNotFoundIsNoMissingFile` in `internal/egress/archive`. Both use a stand-in.

**Cost:** one listing for each missing file, on a server that gives no request ID.
