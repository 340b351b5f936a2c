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
old relay has applied a later record, or when each client has said `switched` or `leave` and 3.5 s have
passed: the highest age limit, half a second in the outbox, and a second for the uplink's queue. It lists clients and not members,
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

**Asking the relay** was at first an HTTPS call that carried the record. It is now a datagram, with that call as the
fallback: see [the load runs](store-load.md#6-a-connection-to-every-peer).

**Placement has the same two steps.** A room reserves its streams when it is made, so that the API can refuse
it. But rooms grow, and several nodes place at once, so the owner checks again at the first join. An empty
room gives its reservation back after a minute; otherwise next week's lessons would fill today's cluster.

## Calls that arrive late

The audit saw TCP deliver an abandoned call after a partition, and undo an acknowledged removal. The node got an
optional deadline header, but our own client did not send it. These options were also weighed by argument.

| Deadline by | Why not |
| --- | --- |
| The caller's clock | One that is behind has every change refused. One that is ahead silently has no protection. |
| A duration | The node cannot tell how long the request was on its way. |
| The `Date` header | It has whole seconds, comes from the unvoted clock, and proxies write their own. |

**Chosen: the node's time from its last answer,** carried forward on the caller's monotonic clock. The reading is old
when it arrives, so the error is on the safe side. A client with no reading from the last minute first asks
`/v1/time`, which costs a round trip and does not touch the store.

It leaves a call that is cancelled before its deadline, and a node's clock that steps back. Callers who send nothing,
and writes that are already inside the store, have [their own page](late-writes.md).

## A second look at the audit's judge

Its two changes each removed a false alarm, and each also let a real violation pass. A second fault within 3 s of a
relay's death restarted the clock, so a resume of 5 s passed. And one frame from the new relay, then a freeze of 5 s,
counted as a freeze on a sound relay. Both now fail. Four kept records, with 9,740 moved feeds, are judged as before.
