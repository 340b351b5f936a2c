# When a removal may be acknowledged

**Problem.** A relay that is cut from the cluster goes on forwarding, because calls must not wait for
the store. So after a takeover a removed member could stay on the old relay, and watch whoever else is there.

**Options.** None was a matter of speed, so I chose by argument, and tested the choice with real cuts.

| Option | Why not |
| --- | --- |
| The owner holds a lease, and stops without it | It cannot tell its own cut from a lost quorum, and then calls must go on. |
| Wait for the old relay | Right, but a dead machine blocks every change to its rooms for good. |
| Wait until all *members* are on the new relay | One who never joined blocks it. |
| Take a refused connection as proof of death | A firewall refuses too. |
| Acknowledge once at most one client is left on the old relay | The removed member may claim to have left, and stay to watch that one. |

**Chosen: the record lists the clients.** An owner stores a client before it lets it in, and drops it after
the session has closed. A takeover moves that list to a former owner's entry. The entry goes when the
old relay has applied a later record, or when each client has said `switched` or `leave` and 3 s have
passed: the highest age limit, and a second for the uplink's queue. It lists clients and not members,
because a new tab cannot speak for an old one.

Three details matter:

- A join always writes, even for a client that is listed. Otherwise a write that drops the client, timed
  out and still in flight, could land after it.
- The lesson exists on the relay before the store is read, so a removal cannot slip between the two.
- A draining relay stays until no room names it. My first version left once it had no sessions, and a test
  found changes pending on a relay that had stopped cleanly.

**The price.** Each join is a write, and nobody joins without a quorum. In the failover scenario an
acknowledgement takes about 10 ms, and up to 4.9 s while the owner is cut off. A client that vanishes
together with a relay that never returns leaves its room pending until `relays forget`.

**Placement has the same two steps.** A room reserves its streams when it is made, so that the API can refuse
it. But rooms grow, and several nodes place at once, so the owner checks again at the first join. An empty
room gives its reservation back after a minute; otherwise next week's lessons would fill today's cluster.
