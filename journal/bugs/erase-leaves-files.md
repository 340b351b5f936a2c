# `erase` left a member's whole recording in a bucket

**State:** fixed.

**Found by:** a model-run outside test of the connectors.

**How it showed:** with members `sam` and `sam.lee` and over 1,000 files in SeaweedFS, it exited 0 and left all 1,210 files of `sam.lee`.

**Cause:** it believed one listing of versions, and that server skips keys between its pages.

**Fix:** a folder is listed both by versions and plainly, and removed again, until nothing is left that is as old as its first listing. After 20 rounds the removal fails. Newer files do not count, so a running lesson does not keep it going.

**Test:** `TestABucket` in `internal/egress/archive`.

**Cost:** three more listings for each folder that is removed.

**What failed:** nothing.
