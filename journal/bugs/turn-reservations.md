# TURN reservations kept a core busy after their member had gone

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the guards.

**How it showed.** 25 s of allocations with EVEN-PORT, one at a time, left the relay using a whole core and 400 MB for a minute.

**Cause.** pion keeps a reservation for 30 s for each, and removes each by a linear search under a shared lock.

**Fix.** A socket is made only for a known user, and pion's search for an even port names none. So EVEN-PORT is refused. The limit on requests also bounds allocating and closing.

**Test.** `TestNoPortIsReserved`.

**Cost.** EVEN-PORT is not served. No browser sends it.

**What failed.** Nothing was tried before this fix.
