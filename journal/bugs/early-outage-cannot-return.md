# A member who drops out just as the quorum is lost cannot return until it is back

**State:** Open.

**Found by:** a model tester.

**How it showed:** someone who reloaded 0.3 s into a lost quorum stayed out while it lasted. So did some whose link had failed 8 to 14 s before it. Their bills are right.

**Cause:** an owner keeps places only for the sessions that it has when it notices the loss, after 0.8 s.

**Fix:** none. A place is safe only while the record lists its client and nothing can take that off. Otherwise a removal could be acknowledged elsewhere while this relay lets the member back in. A client that leaves before it is told of the loss also tells other nodes, and the owner's own write that drops it may still land.

**Test:** `TestOneWhoLeavesJustBeforeTheOwnerMissesTheStoreCanReturn` in `internal/control/lesson`, which is expected to fail.

**Cost:** none.

**What failed:** nothing was built. Keeping a silent client listed for longer would cover the failed links, but would keep more changes pending after an owner's crash.
