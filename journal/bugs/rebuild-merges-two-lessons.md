# A rebuild made two lessons one, and the second went unbilled

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** the surviving member of the store had stopped a few seconds before one lesson followed another. The rebuild sent the second lesson's 24 s under the first one's `webhook-id`, which the receiver dropped.

**Cause:** `ForBackup` lengthened the disk's open visits by the books, though a book had seen a later lesson.

**Fix:** such a disk is a store that has lost history, and goes through the same code. `ForBackup` suspends the record's lesson and calls `Recover`. Each lesson then has its own bill, under the ID that the lost store used or would have used.

**Cost:** none.

**Test:** `TestADiskThatMissedALessonsEndBillsTheNextUnderItsOwnID` in `internal/store/room`.
