# TURN

**Problem.** School networks block UDP. A TURN server is also an open door into whatever network it
stands in, and one more thing that must survive a crash.

**Each node serves TURN for itself alone.** A client already has one session per relay, so each
session's `welcome` carries that relay's own server. A shared pool was the alternative, and was not
built: it needs a shared secret and a list of every relay's ports, and a TURN node's death would cut
calls on healthy relays. As it is, the secret is random and never leaves the process.

**The guard is on the socket.** TURN permissions name a host and no port, and the host also runs etcd and
the heartbeat port. So the relay socket checks each packet's full address, both ways, and TCP
allocations are refused. The same table maps advertised addresses to local ones, so a NAT need not
hairpin.

**Expiry binds only new allocations.** Reading pion's ready-made handler showed that it checks the expiry
on every request. A browser refreshes with its first credentials, so two-minute credentials would have
ended a lesson at the first refresh. pion also leaves a connection open after a failed TLS handshake,
never closes an idle one, and stops accepting at the first error; `connections.go` covers all three.

**The SDK tries UDP first.** Passing the servers always would have each of 74,000 clients open TCP and TLS
connections to two relays, and use none. The price is 2 s on a blocked network, once a stay.

**Checked.** The browser tests run Chromium through TURN over TCP, both held to relay candidates and with
UDP disabled, the latter through a failover. TURN over TLS has a Go test, and was run once by hand from Chromium against `serve`
(`relayProtocol` was `tls`, and frames decoded).

**Dual-stack nodes carried nothing.** Go's resolver lists IPv6 first, and both families share one local socket. A reply was named after the first
advertised address of that socket, so a browser's IPv4 allocation saw it come from a peer with no permission, and pion dropped it. An allocation now knows only the ports of its own family.

## The node's edge is not the media socket

Age and removal were enforced at the shard's socket, and TURN has queues on both sides of it. Two trials showed that.
With the node paused for 1 s, a publisher's packets waited in TCP, reached the shard as new, and were resent 1.4 s old.
With a viewer's link stalled for 3 s, 231 of 400 packets arrived over 2 s after they had left the shard, since pion writes with no deadline into a send buffer of megabytes.

| Option | Why not |
| --- | --- |
| Give TURN a fixed allowance, and take it off the age limit | A small one drops packets on any busy node, and a large one leaves no time to repair. |
| Resend nothing to a client on TCP, which loses nothing | It hides the age, and does nothing for removal or for a publisher on TURN. Packets can also be lost in the node and in the client. |
| Pass packets in memory, not over loopback | It puts a lock and a copy for each packet on the shard's thread, and a second way in beside the socket. |
| Date inbound bytes by `SO_TIMESTAMP` | TCP merges the segments that wait, and gives them the time of the last. That is wrong just when it matters. |
| **A stamp at the end of each packet on loopback** | Chosen. It ends in a random key of the process, so a client cannot write one. |

**Inbound,** bytes are dated by the last moment at which their reader was known to be waiting. A goroutine beats every 5 ms, and a reader that wakes after a gap in the beats takes the gap's start.
Dating by the last read alone would make each packet of an idle connection seconds old. In the paused trial, the oldest of 132 resends is now 36 ms old.

**Outbound,** nothing can be taken back from a TCP stream. So a packet waits in the allocation's UDP socket until the kernel has sent all before it (`TCP_NOTSENT_LOWAT` of 1), and is dropped at its deadline.
A write deadline would not do: a TLS connection does not survive one. A resend also needs room in both of TCP's windows.
What is sent and unacknowledged can only be ended with the connection. `TCP_USER_TIMEOUT` counts from the first repeat and knows no packet's age, so it is only the guard for a paused process.
The node compares acknowledged bytes with each packet's lifetime every 100 ms, and resets the connection before one passes. The end of a session resets it at once, so nothing follows an acknowledged removal.

**Two limits went stale when the lifetime was shortened from 4.5 s to 2.5 s,** and a review found both. The kernel's own limit was a literal 3.5 s, so a paused node could have repeated a packet after
a removal was acknowledged. It now derives from the lifetime. It is exact only for a packet that was fresh when it was written, and first repeated within 0.5 s.
And the stamp counted from the packet's own arrival, where the core counts from its publisher's newest. A page of slides may queue for 4 s, and TURN dropped whatever of it had waited for 2. Both now read one time.

**A drop in TURN would have earned tokens.** Each stamp has the sum of the first sends before it, so TURN finds its own drops and those of a full socket alike.
It voids the resends that are waiting, and the shard takes the tokens back. A change of budget voids them too.

**A wrong guess.** The first version passed its tests and failed on a node, where the listener is wrapped and its connections had no descriptor to ask.
