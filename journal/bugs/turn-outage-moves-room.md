# A short outage of a member on TURN moved the room

**State:** fixed.

**Found by:** a model-run outside test of resuming.

**How it showed:** a browser on TURN lost its own link for 0.6 to 1.5 s, and the whole room moved (5 of 5 runs, each within four outages).

**Cause:** TCP loses no probe. The two relays' connections repeat at different times after an outage, and if the standby's came first, all its waiting probes were answered at once.

**Fix:** on a path through TURN, a standby proves nothing until the silence has lasted twice as long as it did at the first reply, and 0.4 s more. TCP's pauses double, so by then the owner has repeated too.

**Test:** `TestAClientsOwnOutageIsNoComplaintThoughTheStandbyHearsItsEndFirst` in `internal/control/signal`.

**Cost:** a room whose members are all on TURN leaves an owner that is cut from them about 0.5 s later.

**What failed:** counting only replies to fresh probes would not do: the standby has seven of those 280 ms later, and the owner's repeat can be a second away.
