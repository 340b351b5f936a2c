# The audit excused more than the promises do

**State:** fixed.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** by reading. Messages could be lost in a split of 10 to 15 s, though they are promised through 15 s. An event could have two bodies that both came after a restore.

**Cause:** both excuses were wider than the cases for which they were made.

**Fix:** a split excuses messages only if it lasts over 15 s. An event's body may change only in its first delivery after the restore.

**Test:** `TestOnlyALongTearExcusesMessagesAndOnlyUntilTheDeviceCanHaveConnected` and `TestARestoreMayChangeAnEndingOnce` in `tools/audit/judge`.
