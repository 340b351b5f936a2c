# A second drain did not wait for the clients

**State:** fixed.

**Found by:** a model-run outside test of resuming, as a lead from reading. A unit test then showed it.

**How it showed:** after an undrain or a short starvation, the next drain took a room at once, though its clients had no connection with the standby.

**Cause:** the start of the 3 s wait was kept for the whole epoch.

**Fix:** the wait starts afresh after 5 s without a cause to drain.

**Test:** `TestASecondDrainWaitsForClientsAfresh` in `internal/control/cluster/plan`.

**Cost:** none.

**What failed:** nothing.
