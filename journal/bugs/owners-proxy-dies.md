# When the proxy in front of a relay died, its lessons stayed there and showed the wrong pictures

**State.** Fixed, for clients that keep standby connections, and for a room whose owner and standby both have the fix. Released clients will do, if they have a connection with the first standby.

**Found by.** A model-run outside test of the clients.

**How it showed.** The owner's nginx was killed, and its media went on. For as long as was watched, a share that had stopped stayed on the students' screens, and a camera that was switched on never appeared. A relay in that state was still a first standby, and a drain moved a lesson to it.

**Cause.** Rosters and offers come only by the owner's socket. A client whose media works never says `unreached`, and an owner did not act on having no socket with anybody.

**Fix.** The questions about [a closed media port](port-closed-to-clients.md) now cover signalling too (`internal/control/signal/unsignalled.go`). A relay pings a room's sockets once they have been idle for 2 s, since they can die without closing. If nobody answers or dials, an owner asks its standbys, and a first standby its owner. The other relay pings its own sockets. Two members who answer it for 6 s make one complaint. One member is enough only against a relay that has heard no client at all for 20 s.

Such a proof is a miss, if no other client is heard either. One makes the relay the last choice for every duty, and it takes no lesson in a drain that can wait. Three make it unfit. Any client's dial cancels them. To get one, it is the first standby of one room of each neighbour for 4 s in every 30.

A client that has media and no socket at all now dials the other nodes, since the room's standby may be one that it has no connection with. Those dials count as its answers. The move [must leave nobody out](proxy-move-strands-members.md).

**Test.** `unsignalled_test.go` in `internal/node`, and `reach_test.go` in `internal/control/signal` and `internal/control/cluster/plan`, and `shut-out.txt` in `internal/client/failover/testdata`.

Behind real nginx, with Chromium and Firefox, the lesson moved about 8 s after the kill, and shares and cameras were right again. With the standby's nginx dead, a SIGTERM of the owner moved the lesson to the third relay.

**Cost.** One WebSocket ping for each running room every 2 s, on its owner. A standby pings too while no client speaks to it. If an owner crashes during a trial, that room's pictures are stale until it moves again. A member who is alone on a relay, and whose own way to its URL is closed, moves their room after about 20 s: nothing tells that from a dead proxy.

**What failed.** A first test asked that no room move at all. On swamped cores it failed 2 times in 8, and counters then showed such moves to have other causes, mostly starvation. It now reads the counter of this complaint, `owner_unsignalled`. A client's `unreached` would have let one member's own blocked TCP move a room, also on released standbys. A relay that is only a second standby is not found out, since nobody dials it.
