# A salvage lost the end of a sound log

**State:** fixed. A run of the tests on a busy host found it. The code is the same in 0.7.

**How it showed:** `TestSalvageGetsPastADamagedPage` lost up to 83 of 100 rooms, in 34 of 86 runs under load, when the damage sent it to the database's earlier commit. The rooms were all in the log.

**Wrong guesses:** that the salvage read before the log was applied, and that revisions had shifted. A kept disk showed that only 12 entries of about 100 had been read.

**Cause:** the salvage finds records by their form, at every eighth byte. A transaction's comparison has that form too. One that fell on such a byte replaced the running checksum, so the next true entry failed, and all after it were a gap away.
Where it falls depends on the lengths of numbers before it. The search for a write beyond a torn one had the same fault.

**Fix:** the search passes over the bytes of a record whose checksum is right.

**Test:** `TestBytesInAnEntryThatLookLikeARecordCostNoLaterEntry`.

**Cost:** none.
