# A stop of the cluster ended a visit as exact

**State:** Fixed. No release has it.

**Found by:** a model tester of fixes.

**How it showed:** the store lost its quorum just after a join. The lesson ran on for 30 s, and then every node was killed and started. The visit was billed as 0 s, with no mark.

**Cause:** the time since [the last pulse](outage-billed-until-restart.md) counted as watched. If the room had been written within a second of that pulse, too little unwatched time was left for an estimate.

**Fix:** a stop only bounds the estimate, so the visit is marked.

**Test:** `TestAVisitThatTheClustersStopEndedIsAnEstimate` in `internal/store/room`.

**Cost:** none. That visit is now billed as an estimate of 2 s. a952c4fe estimated 32 s, since it billed the whole outage.

**What failed:** nothing was tried in vain.
