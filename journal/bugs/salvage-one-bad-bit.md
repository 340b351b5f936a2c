# One bad bit made salvage save nothing

**State.** Partly fixed. Damage to the structure of the database's pages, or to etcd's own records, still saves nothing.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** With a bit in an old entry of the log, or in the form of one record, 0 of 200 rooms were saved.

**Cause.** Salvage gave up on any damage but a wrong checksum.

**Fix.** A garbled record gets a stand-in in salvage's copy, and is named. A damaged log is rebuilt from its whole records, up to the first entry that the
database lacks and that is missing. The same disks give 200 and 199 rooms.

**Test.** `TestSalvageLosesOnlyWhatABitHasHit`. `TestSalvageGetsPastADamagedPage` is expected to fail.

**Cost.** None.

**What failed.** Scanning the raw file for records with good sums was considered and not built. Free pages hold rooms that were deleted long ago, and it would
bring those back with their members.
