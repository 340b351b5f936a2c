# A member who reloads while reconnecting during a store outage cannot return

**State:** open. No fix was tried.

**Found by:** a model tester of the clients, on real processes.

**How it showed:** the store had been without a quorum for 5 s or more. A student's link dropped, and they reloaded. Every node refused them until the store was back.

**How often:** 6 of 6 Go clients that reloaded 1.5 s into an outage of 3 s, or 0.1 s after one of 8 s. On starved cores, so did those that reloaded up to 2 s after it.
All three that did not reload were back, and all 11 with a quorum. The SDK has the same rule, and was not run.

**Cause:** the owner opens a member's place only for a `leave` that names the epoch. During the outage that `leave` is lost. Just after it, the last `isolated` is too old, so the `leave` names no epoch and goes to the standbys too.

**Fix:** none. The owner cannot tell a lost `leave` from one that went to a new owner. In the second case no change waits for it any more, so it could let in a member who has been removed. [The design](../return-without-the-store.md#what-was-rejected) rejects that.
For the reload just after an outage, a client could trust `isolated` for longer. More leaves would then reach only the owner, and [be lost with it](leave-lost-with-isolated-owner.md).

**Test:** `TestOneWhoReloadsWhileReconnectingWithoutTheStoreCanReturn` in `internal/control/lesson` is expected to fail. It has the lost `leave`.
