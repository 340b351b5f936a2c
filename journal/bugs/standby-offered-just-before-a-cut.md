# A cut from the clients took 8 s when a restarted standby had just been offered

**State:** fixed.

**Found by:** the script of [the standby that is just back](standby-just-back.md), played again after that fix. It was late in 3 of 3 runs, and in 3 of their 4 cuts.

**How it showed:** on clean links with a round trip of 200 ms, the only standby restarted, and the owner was cut from the clients 0.1 to 0.4 s after its `/readyz`. All 16 feeds stood still for 7.7 to 8.7 s.

**Cause:** the owner had passed on the standby's offer, and the cut lost the answer. So the standby had a session for each client, on a connection that could never carry a reply. It kept the clients' dials, and only a dial that it turned away counted as evidence.
The room waited for three tries at the owner.

**Fix:** a client's word on that socket that it is searching counts as such a dial does.

**Test:** `TestTheOwnersReportAndASearchMakeAComplaintAtAStandbyWithNoConnections` in `internal/control/lesson`. On real processes, eight cuts then took 2.1 to 2.9 s.

**Cost:** none. Clients of ce391a4 and earlier do not say that they search, and still wait.

**What failed:** the first guess was a limit on how often a room may move, since the first late cut came 7 s after a drain. The clients' events showed a socket that stayed open.
