# A first standby that was alive and could not act blocked the failover

**State:** fixed.

**Found by:** model-run outside tests of ownership and of resuming.

**How it showed:** the first standby was cut from the store, or from the clients, and then the owner failed. The lesson stayed silent for good, or for 25 to 30 s, beside a warm second standby.

**Cause:** a second standby acted only if the first was dead, and dropped every complaint. Only the owner could change their order, and it had failed.

**Fix:** the second takes the room once its own cause has stood for 1 s: a verdict, an owner without the store, or a complaint (`Planner.passesOver`). It does not ask why the first is idle. Time in which it misses the store does not count, and it waits 2 s if the store has just been slow. A mere dial at the second standby is no cause, since a client's own outage makes one (`Presence.Searching`). The store's comparison still picks one owner. The model lets either standby take a room at any time, so this adds no state to it.

**Test:** `TestTheSecondStandbyActsOnceItsOwnCauseHasStoodForASecond` and `TestComplaintsThatLieApartDoNotAddUpAtTheSecondStandby` in `internal/control/cluster/plan`. On real nodes the three forms resumed in 1.4 to 1.6 s.

**Cost:** the standby that is passed over becomes a former owner, so changes wait for it too until it has the record or the clients have said `switched`.

**What failed:** passing over only a first standby that reports no store cures one cause of three. A sketch that asked for a store that had been prompt for a second would never act on slow disks.
