# The audit failed rounds in which its own network had fallen behind

**State:** fixed.

**Found by:** the audit itself, run by a model on three cores of a swamped machine.

**How it showed:** nine rounds of 39 failed with "not everyone could join in 25s", or "not whole". Their records each had 53,000 to 196,000 packets that the audit's links delivered late, by 0.4 to 1.7 s on average.

**Cause:** the judge counted stalls only from the first fault on, and these rounds ended before it or soon after. No stall could excuse a wait that ended in vain.

**Fix:** such a wait is inconclusive if the audit was behind for over half of it. The round still does not pass.

**Test:** `TestAWaitInVainFailsUnlessTheAuditWasBehindForMostOfIt` in `tools/audit/judge`, which failed without the fix.

**Cost:** a cluster that fills the audit's cores by itself, and so lets nobody in, now gives no verdict where it failed.
A tester, a model, showed that with nodes patched to spin on 32 threads each: the failed join became a doubt. That round still failed, on `pending`.

**What failed:** the first guess was a storm of dials that feeds itself in the product, since rooms moved and the store did not answer. The audit carries the nodes' packets too, so those were as late.
