# A wrong clock that runs alone deletes reports and recordings early

**State:** open.

**Found by:** a model, while it fixed [the expiry of rooms](fast-clock-deletes-rooms.md).

**How it showed:** in virtual time, a node whose clock jumped by a year deleted a fresh report. By reading, `recordings expire` does the same to recordings.
A lone node also signs tokens by a clock that is ahead, or behind by less than the cluster was down. The only node that a cluster has ever had does so by any clock. Those tokens work at that node.

**Cause:** a cluster of one has no second clock to ask, and `recordings expire` asks no cluster.

**Fix:** none. Reports could go by the store's running time, as rooms do. That has not been tried.

**Test:** `TestALoneNodeWhoseClockJumpsKeepsItsReports` in `internal/egress/report` is expected to fail. None plays the command or the tokens.
