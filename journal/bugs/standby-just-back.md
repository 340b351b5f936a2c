# A cut from the clients missed the 3 s when the only standby had just restarted

**State:** fixed.

**Found by:** a model-run outside test of resuming.

**How it showed:** on clean links with a round trip of 200 ms, the only standby restarted, and just after its `/readyz` the owner was cut from the clients. Sound was back after 3.02 to 3.12 s.

**Cause:** nobody has a connection with that standby yet, so it needs a member's dial as its evidence. The client waited a second for an announcement that no standby could make. It then also waited out
the pause that its failed dials to the dead standby had run up, which is up to 2.5 s.

**Fix:** a client that has no socket with its first standby searches after 500 ms of silence, and a search begins by ending the standbys' pauses. It is the same in the Go client and the SDK.

**Test:** the last script in `internal/client/failover/testdata/silence.txt`, which both machines run. On real processes the worst of four such cuts took 2.26 s.

**Cost:** a client without that socket dials up to two nodes more in an outage of its own that lasts over half a second.

**What failed:** nothing. The resume is still a whole join over TCP, so at heavy loss it can be late: see [moves in a row](moves-in-a-row.md).
