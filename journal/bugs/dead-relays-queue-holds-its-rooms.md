# The last relay never took the rooms of one that died behind a queue

**State.** Fixed. No release had the first form. At 57ca6be4 the second was in the code, and was not played on real nodes.

**Found by.** A model, testing [relief](../relief.md).

**How it showed.** Three real relays carried 60 pairs, and the first alone held the store. The second could receive only 70% of its packets. It was killed 1.6 s later, together with the third.
Its 20 lessons never resumed. If the queue had stood for 3 s, they took up to 9 s. Without the queue all were back in 1.4 s, and at 57ca6be4 in 1.5 s with it.

**Cause.** A relay that hears no peer takes a dead one's rooms as complaints. Behind its owner's queue a complaint counts only as part of the excess, and at the pace of relief.
That went by the owner's last report, which a dead relay never replaces. In the second form, all relays had been congested, and the survivor waited for its own recovery.

**Fix.** No move from a dead owner counts as relief. And an owner's queue holds back a complaint only for a second after it was last heard. The two runs now take 1.6 and 1.4 s at worst.

**Cost.** A congested last relay takes a dead one's rooms at once, as any other standby does.

**Test.** `TestTheLastRelayTakesTheRoomsOfOneThatDiedBehindAQueue` and `TestASilentOwnersQueueHoldsBackNoComplaintForLong` in `internal/control/cluster/plan`.
