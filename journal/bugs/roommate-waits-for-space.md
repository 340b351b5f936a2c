# A member waited for space while a roommate was in the lesson

**State.** Fixed. It was never released.

**Found by.** A tester, which is a model, on four full relays whose lessons ended while pairs waited at different nodes.

**How it showed.** One of a pair got in, and the other followed up to 5.2 s later, at the end of their own 9 s. The longest gaps of four runs were 1.2, 3.8, 4.1 and 5.2 s.

**Cause.** A room that waited for space was never read again. A node hears only of the rooms in which it has a part, and the space that the roommate got was gone.

**Fix.** The waiting rooms that have no owner share one read each second. The longest gaps of two runs were then 0.5 and 1.0 s. The read's time counts towards the 9 s.

**Cost.** That read, at each node where lessons wait. The pause between two is at least twenty times the last read's time, so on a slow store the gap can still be seconds.

**Test.** `TestNobodyWaitsForSpaceWhileARoommateIsIn` and `TestRereadsSpareASlowStoreAndDelayNoRefusal` in `internal/control/line`.
