# A relay that was stopping left rooms behind in a full cluster

**State:** fixed.

**Found by:** the project itself, and a model-run outside test of load made it repeat.

**How it showed:** three relays each had three classes, and space for one and a half more. One got SIGTERM, waited out its 30 s with one class left, and that class then failed over as from a crash.

**Cause:** a drain never went past the standby's capacity, though the room would come there anyway.

**Fix:** a relay says in its pongs that it is stopping. After 8 s, in which it can find each room a standby with space, its last rooms are taken whatever the capacity. `relays drain` still leaves a room where it is until there is space, since that relay goes on carrying it.

**Test:** `TestAStoppingRelaysLastRoomsAreTakenPastTheStandbysCapacity` in `internal/control/cluster/plan`.

**Cost:** the standby is past its capacity 22 s sooner, and may pause videos. A lesson that would have ended within those seconds is moved.

**What failed:** nothing.
