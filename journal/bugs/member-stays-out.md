# A store member stayed out of the quorum while the others took changes

**State:** Fixed.

**Found by:** a model-run outside test of the core.

**How it showed:** after a flapping link, a member was unready for 11 to 13 s (3 of 48 rounds). With the loss on its present streams forced, there was no end in 40 s (3 of 3).

**Cause:** a member renewed its raft streams only if nothing was committed during its failed reads. One stream brought it commits while another was in TCP's back-off.

**Fix:** it also renews them after three failed reads in a row, unless those waited for its own backlog of entries to apply. The forced case is then over in 4 s (2 of 2).

**Test:** `TestFailedReadsRenewTheStreamsUnlessTheMemberIsOnlyBehindInApplying` in `internal/store/member` checks the rule. No test in the project stalls a single stream.

**Cost:** a member whose reads take over a second for another reason resets its streams about every 4 s, and raft sends again what was in flight.

**What failed:** nothing was tried in vain.
