# One member's TURN channels silenced other rooms

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the guards.

**How it showed.** A member bound 16,383 channels on each of 16 allocations, and hung up. A speaker on TURN in another room was not heard for 2.5 s.

**Cause.** Nothing bounded channels, and pion removes them in quadratic time under the lock that every packet needs.

**Fix.** A connection is cut when it has more channels than the node has media ports and 16, or makes over 200 signed requests at once and 20 a second.

**Test.** `TestAnAllocationsChannelsAreBounded`, `TestAConnectionsRequestsAreBounded`.

**Cost.** None for a browser, which binds one channel for each candidate.

**What failed.** One bucket of requests for each member was suggested. It refuses quick rejoins, and still lets thousands of channels build up over ten minutes.
