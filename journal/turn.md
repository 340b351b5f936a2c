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
