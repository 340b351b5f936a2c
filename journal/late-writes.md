# Changes that land late

[One date for each call](bugs/late-after-another-path.md#one-date-for-each-call) has what came after this.

**Problem.** An application adds a pupil, gets no answer, and removes them. The removal is acknowledged, and then the
addition lands. There are two ways for that to happen.

## The write was already inside the store

Every write is a compare-and-swap, so any later write voids it. But a call that found nothing to change wrote nothing.
This was known from reading, for the removal of someone who is not there. A test that holds a transaction and delivers
it later showed that the kind is much wider: 11 of 11 such histories went wrong. They include a deletion of a missing room,
a creation followed by its deletion, a restore that keeps a room, and the end of a drain.

Where the record exists, the cure is to write it again. A missing record has no revision to raise. These were weighed by argument:

| For a missing room | Why not |
| --- | --- |
| Keep deleted rooms as tombstones | Each needs a second write to sweep it, lists must skip them, and the sweep brings the problem back. |
| One fence key for the whole store | At 2,000 deletions a second no creation would get through. |
| **16,384 fence keys, by the hash of the room (kept, 3250e6d)** | A creation fails if its fence was written after its read. Rooms that share one cost a retry. Nothing is swept. |

The fence also made a failed comparison fail for good, which [receipts](store-writes.md) had needed a second mark for.
So a receipt matters only while its call runs, and its key can be used again. That took a new key and its later
deletion out of every write.

A repeated call now costs a write. Nodes of the first release neither set fences nor obey them, so the cure holds once all are upgraded.

## The request had not reached the node

Only a [deadline](acknowledgement.md#calls-that-arrive-late) from the caller closes this. What can a node do for callers who send none?

| Option | Outcome |
| --- | --- |
| Close connections after 5 idle seconds. A request cannot be older than the last answer on its connection. | The only strict bound. Not built: each close races with a call, so healthy callers would see errors every day to prevent a rare one. |
| Send `100 Continue`, and wait for TCP to acknowledge or reset | Not built: a round trip for each change, and some proxies mishandle it. |
| Notice the node's own pauses | Not built: it cannot say which requests came before the pause ended. |
| **Ask the kernel when the data arrived (kept, 868f36e)** | One system call for each change. |
| **Probe API connections each second (kept)** | A cut kills the connection before TCP can deliver what it holds. No healthy connection is closed. |

Five nodes in network namespaces. Python's `http.client` sent 20 additions and left the connections open, the removals went
to another node, and then the fault ended. One run each.

| Removals undone, of 20 | Before | After |
| --- | --- | --- |
| Pause of 0.5 s | 20 | 20 |
| Pause of 2 s | 20 | 0 |
| Cut of 2, 4 and 6 s | 20 each | 0 each |

That trial let its connections fall idle first, and so missed a hole that the audit found: TCP sends no probes while an answer
is unacknowledged, and 8 of 8 changes on busy connections landed after 3 to 5.5 s. `TCP_USER_TIMEOUT` now covers that time. It also ends
a caller who stops reading, so it is longer after a page of rooms.

The 2 s cut was caught by luck: it is shorter than the 3 s that the probes need at most. Short faults, proxies and
a suspended machine remain, and the API's page says so. The cut is not in the test suite, since it needs root.

## Limits need slack

The limits in the code were the manual's own, and the audit saw a change stored after 1.001 s in a pause. Measured in a network namespace, the other two were over as well:
the kernel probes in whole seconds, and lets timers run late. Each is now well under its promise (8fb00a9). The price is that one lost probe ends an idle API connection.

| A change is void after | Promised | Before | After |
| --- | --- | --- | --- |
| A pause | 1 s | 1 s | 0.8 s |
| A cut | 3 s | 2.93 to 3.06 s | 2.03 to 2.32 s |
| A cut after a page of rooms | 15 s | 15.3 to 15.4 s | 12.3 to 12.5 s |

## A deadline turned into a duration

Once in 857 starvations, the audit saw a change land after its deadline and undo two acknowledged ones. The store's log showed a lost comparison, and then a
retry that won. The first guess was a context whose timer had not fired yet, but gRPC reads the clock before each call. The gap was ours: we took the time
left by the cluster's clock, and then started a timer. A process that was stopped between the two gained that long. A test with a clock that sleeps reproduces it.
The monotonic clock is now read first, and the store checks it again between its read and its write.

## Safe without a deadline

A deadline is an option, and an outside test without one made a removed member a member again. The bound in the first row of the table above is strict, and it turned out not to need closing any
connection: a call cannot be older than its connection's last answer. A room now remembers its removals for five minutes, and a node refuses an addition only if one of them falls after that
answer. The refusal is itself an answer, so a caller who still waits gets through on the repeat, and one who has given up never repeats.

| Option, weighed by argument | Why not |
| --- | --- |
| Bar a removed ID for 20 s | It also covers proxies, but removing and adding again is how an application voids a token. |
| Answer with a redirect that carries a ticket | It covers proxies too, and most libraries follow it unseen. But `curl`, as the manual uses it, would take it for a success. |
| Refuse any change of a room that has changed since the connection's last answer | Every application with a pool of connections would be refused all day. |
| Compare revisions, and not times | A node learns of another's write up to 400 ms late, so a new connection would be refused after a removal elsewhere. |

A list of members removes everyone who is not on it, so it counts as a removal of all other IDs. The list that creates a room does not, since adding members right after that is the commonest use of the API.
A deleted room remembers nothing. The API's page lists what is left.

## A clock that is corrected

The same test ran a node's clock 4.5 s fast, just inside the 5 s that the nodes tolerated, and then corrected it. A deadline that had passed lay ahead again, and a second restore got a lower epoch than the first.

- Nodes now follow the median once they are 250 ms from it. With three, the fast clock is never used.
  That let two pongs which had lain in a paused node's socket set its right clock back by up to a second. A peer now counts as agreeing as far as its pong's round trip explains the difference.
- The time that deadlines go by does not step back. It loses a millisecond each second, so a 12 s deadline is late by 12 ms. Refusing all short deadlines for a minute after a step was the other
  choice, and would have refused sound calls. A step of over a minute is taken at once, and deadlines from before it are recognised by how far ahead they lie.
  The price is that a lead of 4.5 s lasts 75 minutes. So a clock counts only once it has settled: before that, one read at a node that started 40 s fast would have left a lead for 11 hours.
- The store keeps the last epoch that a restore has given, and the next is at least 100 higher. A step of 1,000 would carry a restore of 600 pages ten minutes past the clock, which is all that a rebuilt store has to go by.
