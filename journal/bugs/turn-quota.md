# A member could pass the limit of 16 TURN allocations

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the guards.

**How it showed.** Asking on many connections at once gave up to 25.

**Cause.** The count was checked in one callback and raised in a later one.

**Fix.** `passes.hold` checks and takes the place under one lock, when the socket is made.

**Test.** `TestTheQuotaHoldsForRequestsThatComeTogether`.

**Cost.** None.

**What failed.** Nothing was tried before this fix.
