# A relay whose media port was closed only to clients stayed ready, and its lessons never started

**State.** Fixed, for clients that keep standby connections, and for a room whose owner and standby both have the fix.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** Behind a firewall that passed only the other nodes' checks, one relay of three stayed fit. 6 of 8 joins, which asked it first, had no media after 10 s.

**Cause.** Only nodes tried the port, and they got through. No complaint moved the rooms either, though their clients were connected to both standbys. An owner reported only the silences of sessions that had once connected, and a client says `unreached` only when its dials fail, which these did not.

**Fix.** An owner asks its standbys about each client that has answered its offer and begun no handshake (`internal/control/signal/reach.go`). If that client answers a standby without TURN through ten such questions, which span two of its connections with the owner, the standby takes the room. It must reach everyone whom the owner does, so members who reach different relays cannot pass a room to and fro. It counts as one member's complaint.

The owner counts such a room as a miss (`internal/control/cluster/plan/reach.go`). Three make it the last choice for every duty, and unfit if it carries no stream and few others are. Members can feign a miss, but not an open port, so any client's connection at that port cancels them. To get one, the relay stands by for one room of each neighbour for 6 s in every 15.

**Test.** `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` and `TestClientsThatReachNoRelayMoveNoRoomAndCloseNoRelay` in `internal/node`, and `reach_test.go` in `internal/control/signal` and `internal/control/cluster/plan`.

Four real nodes in network namespaces took four new lessons every 5 s for 100 s, with a fault on one: its ports closed to clients, closed to everybody, only one shard's port closed, its replies dropped, a wrong address, a wrong address beside a right one, and another `token.key`. No join failed in any. The relay was unfit within 15 s, or 35 s for one shard, and back within 3 s of the firewall's opening, which fell within a trial. A lesson in Chromium and one in Firefox started too.

**Cost.** The first three lessons on such a relay start 3 to 5 s late. During a trial, one room of each neighbour lacks a warm second standby. Members in three rooms who lie can make an idle relay unfit until another lesson's clients try it, or for a minute after their last lie.

**What failed.** Nothing that was built. Reporting such clients as unheard would have needed no new call. But those with no UDP would then count towards a deaf owner, and a dial would stand in for their replies. A relay that some clients reach, such as those in its own network, is never unfit for long, and its other lessons each start late. In a cluster with no lesson nobody can try a relay, so it is ready again after a minute, mended or not, and stays the last choice.
