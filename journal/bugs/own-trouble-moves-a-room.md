# A member's stalled TURN connection, or a firewall that cuts flows, moves the room

**State:** open.

**Found by:** [a model tester](../choosing-a-transport.md#what-a-model-tester-found), and [the work on bonds](../growing-a-bond.md#what-remains).

**How it showed:** a firewall that cut each UDP flow moved the room once or twice (3 of 3). A lone TURN connection that stalls for a second does so too.

**Cause:** the standby still hears a member whom the owner does not, as when the owner has failed.

**Fix:** none.

**Test:** none that is expected to fail.
