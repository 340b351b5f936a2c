# A node that could not carry lessons stayed ready, and took them

**State:** fixed, with three nodes or more, where other nodes can see the fault.

**Found by:** model-run outside tests of the operator's tools and of field reports.

**How it showed:** with a wrong `media-advertise` on one node of three, 8 of 32 joins failed, and with another `token.key` 10 of 32. A blocked media port did the same, and so did a new address under the same name. `/readyz` stayed at 200.

**Cause:** nothing tried the advertised addresses or compared the keys, and the name was looked up once.

**Fix:** peers send signed checks to each advertised port (`internal/control/cluster/knock.go`), and pongs name the token keys (`plan/fitness.go`). A relay that comes off worse than others is unfit, and reports itself as draining, which nodes of ce391a4 understand too. A witness that fails tries up to three other relays at that moment, so a fault of the whole network accuses nobody. A client's word counts only in a relay's favour. The name is looked up every 5 s.

**Test:** `TestARelayThatCannotCarryLessonsSaysSoAndTakesNone`, `TestAFaultThatAllNodesShareMakesNoneUnfit` and `TestANodeAdvertisesTheNewAddressOfItsName` in `internal/node`. The rules have tables in `internal/control/cluster` and `internal/control/cluster/plan`.

**Cost:** for each node, one call and one datagram a shard every 2 s, and about 55 bytes in each pong. A sound relay is unfit if no peer can reach its media address while they reach each other's, and no client connects in the first 8 s, as for the only node behind a NAT that does not loop back.

**What failed:** nothing that was built. Counting clients' failed connections was weighed and left: a relay without lessons has none, and a few liars could close relay after relay. So three cases were left to [a later rule](port-closed-to-clients.md): a port that is closed only to clients, [a wrong address beside a right one](wrong-public-address.md), and [a cluster of two](unfit-one-of-two.md).
