# Salvage failed on a read-only disk

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** `backup --from-disk` could not open the lock.

**Cause.** It opened that for writing.

**Fix.** It goes on without the lock, since no member can run there.

**Test.** `TestSalvageReadsAReadOnlyDisk`, which needs root.

**Cost.** None.
