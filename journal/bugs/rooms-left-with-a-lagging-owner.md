# A standby could leave rooms with a lagging owner for good

**State.** Fixed. It was shown with the real rules on modelled time, and not on real relays.

**Found by.** A reading of the fix in [time that others take](time-that-others-take.md).

**How it showed.** An owner said that it lagged, and its clients complained that they could not reach it. A standby that was past its limit took no room in a minute. Nor did one with time to spare that only waited 30 ms for a processor now and then.

**Cause.** `awaitsShedding` took it that shedding ends every lag. It does not end one that a flood or a neighbour causes. It also believed the last report of a peer that had been silent for any time.

**Fix.** A standby bears an unbroken lag for 5 s, or for 30 s if it is past its own limit. A report counts for 1.5 s of silence.

**Test.** `TestNoRoomStaysForGoodWithAnOwnerThatLagsAndMissesItsClients` and `TestAPeersLastWordThatItLagsIsNotBelievedThroughALongSilence` in `internal/control/cluster/plan`.

**Cost.** Two relays that both lag for over 30 s without a break move rooms on complaints again. A cut from the clients of an owner that lags still misses the 3 s, by those waits.

**What failed.** Nothing else was tried.
