# A waiting member went by the disk that it had found at its start

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** after a power cut, the member with the longest log started first. While it waited, its disk was put back from an old copy. The other two then copied it over their sound disks, and 50 of 51 acknowledged rooms were gone (3 of 3).
If it was damaged or emptied, no member started. Two members whose volumes were mounted while they waited erased those, and founded a new store (3 of 3).

**Cause:** a member checked its disk once, and answered every survey from that. Nothing compared a donor's copy with its answer, or looked at a directory again before deleting it.

**Fix:** the check is made again whenever a file has changed, or a reading for a copy disagrees with it (`internal/store/member/inspection.go`). A member refuses a copy that is behind the donor's answer, or of another store.
Before it replaces its own disk after a comparison, it makes sure that this is the disk that was compared.

**Test:** `waiting_test.go` in `internal/store`. No test forces a change into the moment between a survey and its copy.

**Cost:** each answer of a waiting member lists a few files.

**What failed:** nothing.
