# No store is founded if the first member's disk takes no writes

**State:** open. 4f52032 has it too.

**Found by:** a model-run outside test of the fix for a cold start beside a disk that takes no writes.

**How it showed:** with three empty disks, of which the first member's was read-only, the others waited for it to found the store (2 of 2).

**Cause:** the founder is always the first member that is present, in `internal/store/member/decide.go`.

**Fix:** none. Untried: pass over a member that cannot write.

**Test:** none.

**Cost:** none.

**What failed:** nothing was tried.
