# When two relays of three failed at once, the last took 5 to 10 s

**State:** fixed, for clients that send `searching`.

**Found by:** a model-run outside test of resuming, as a limit of its own cure for [the last relay](last-relay.md).

**How it showed:** it was reasoned from that bug. With no witness left, the last relay needs its clients' word, which at a first standby took three failed tries at the owner.

**Cause:** a client that has lost its room dials the second standby, which takes that for a sign. It has a socket with the first already, and said nothing on it.

**Fix:** it says `searching` there. That counts only at a standby that hears no peer, and only if most of that owner's rooms agree. Earlier relays ignore the message.

**Test:** `TestASearchMovesARoomOnlyToAStandbyThatHearsNoPeer` in `internal/control/cluster/plan`, `TestAClientsMessageThatItIsSearchingStandsForAWhileAndIsNoComplaint` in `internal/control/lesson`, and the scripts in `internal/client/failover/testdata`.

**Cost:** one more message in the protocol.

**What failed:** sending `complain` after a second of silence was considered. A standby that hears the owner believes that, so a client's own outage would move the room.
