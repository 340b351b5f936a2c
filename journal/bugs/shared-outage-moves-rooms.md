# A room moves when everyone in it comes back from an outage

**State.** Fixed.

**Found by.** A model tester, at a952c4fe.

**How it showed.** All members of a room lost their own links for 5 to 13 s. As they returned, the room left its sound relay: 9 and 5 moves in 24 outages.

**Cause.** After such an outage clients dial every node, and may reach a standby seconds before the owner. A standby waits for that after replies to its probes, but took a dial as proof within half a second.

**Fix.** A first dial that comes 3 s or more into the owner's silence gives the owner the same time as a reply does. In a real cut, clients dial within about a second.

**Test.** `TestAnOutageThatAllOfARoomSharesMovesNothing`, in the cluster simulator.

**Cost.** If an owner is cut from its clients during their own outage, the room moves up to 6 s after their return.

**What failed.** Nothing.
