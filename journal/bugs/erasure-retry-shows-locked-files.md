# Each retry of an erasure showed its locked files again

**State:** fixed.

**Found by:** a model that read Amazon's rules, and a model tester.

**How it showed:** 32 hidden files were listed again 12 times in 100 s, and for good if the recorder died in a retry.

**Cause:** a removal deleted the delete markers with the versions. No lock protects a marker.

**Fix:** markers go only once no version has been refused, and a hidden file gets no second one.

**Test:** `TestARepeatedRemovalLeavesALockedFileBehindItsFirstMarker` in `internal/egress/archive`.

**Cost:** a second request for a folder that has markers. A retry no longer makes one for each file.
