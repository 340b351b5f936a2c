# Each lost report delayed a search's failover by 40 ms

**State:** fixed.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** with three of the owner's reports lost, a standby with no connections complained after 15 turns. It had taken 12, and the test was changed to allow 15.

**Cause:** the shared comparison counted reports, where the rule before it had counted time.

**Fix:** in a search, a report also counts for those that were lost just before it.

**Test:** `TestADialStandsInForRepliesOnlyWhileTheOwnerGoesOnHearingNobody`.

**Cost:** none known.
