# A report that 0.6 had erased came back with the upgrade

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A node crashed, the cluster was rolled back, and 0.6 erased the room. After the next upgrade the archive had the report, with its names.

**Cause.** 0.6 leaves the draft alone, and its dated erasures bind only files with no stamp.

**Fix.** A draft's recovery applies the store's dated erasures to all of its parts.

**Test.** `TestADraftBringsBackNothingThatAnEarlierReleaseHasErased`.

**Cost.** A start that finds a draft reads those erasures first.
