# A relay that no client could reach took lessons to even out the load

**State:** fixed.

**Found by:** a model-run outside test of resuming.

**How it showed:** a node returned, and was cut from the clients while it had no room. Seconds later it took lessons from sound relays. They were silent for 0.7 to 0.9 s, and moved again (4 of 4 rounds).

**Cause:** an idle connection looks ready for 8 s after the client's last check, and a relay without rooms gets no complaint.

**Fix:** before such a move the standby probes the room's clients, and needs a reply from each within the last 500 ms (`drainRound.awaitProof`, `Hub.Prove`).

**Test:** `TestEveningOutTakesOnlyRoomsWhoseClientsAnswerAProbe` in `internal/control/cluster/plan`.

**Cost:** three probes for each client, and one more round of 200 ms for each step of evening out. A cut within 500 ms of the replies still costs one more move.

**What failed:** nothing.
