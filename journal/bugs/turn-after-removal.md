# A removed member kept its TURN allocations

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the guards.

**How it showed.** After its removal a member renewed 16 allocations for an hour, and they kept out the next holder of its id.

**Cause.** Credentials named the room and the member, and nothing ended an allocation that no session had used.

**Fix.** Credentials name a session. Its end, for any reason, voids them and cuts its allocations. A member has one session at a node, so the quota is still the member's.

**Test.** `TestAllocationsAndCredentialsEndWithTheirSession`, and `TestARemovalVoidsTURNCredentials` on a node.

**Cost.** A client cannot use one session's credentials for the next. The SDK never did.

**What failed.** Cutting on a removal was suggested. But a node forgets a room once nobody is connected, so it would miss a member who had hung up first.
