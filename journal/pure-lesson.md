# A lesson as a pure state machine

## The problem

`signal` had grown to 3,837 lines, with 101 methods on one type. It read the clock in 69 places, and a session had eleven booleans. A join let go of the room's lock in four places, and so did a round of mirroring.
Its tests built half a `Hub` by hand, and started real shards and WebSockets to check a rule about two timestamps. The cluster's simulator could not run it, and had a copy of an earlier product.
Permissions, a waiting room, messages, events and a second carrier for signalling all belong in that code.

## The shape

`lesson` has the rules, `lesson/reach` the five detectors, `quality` the history of a link, and `signal` the clock, the lock, the limits and the carriers. These choices were reasoned, and only the chosen one was built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Events | Methods, after one `SetTime`. | One `Step(event)`, as in `failover`. Six events return something, such as a standby's offers. |
| Actions | Values, passed to a function as they are decided. | A slice that the event returns. A route would then wait for the same event's calls to the shard, which never return if the shard is stuck: just when the room moves. |
| The packet path | An interface, called directly. | Actions too. Opening a session and six readings need an answer at once, so each would split a rule in two, and fifteen types would repeat fifteen methods. |
| Timers | Closures in a sorted list, and one real timer for each room. | A deadline in each piece of state. The rules stay as they were this way, which made the move checkable by reading. |
| The owner's watch for silence | A pure `reach.Monitor` for each connection, outside the lesson. | An event of the lesson. It runs every 40 ms for all rooms, and one room whose lock waits for a stuck shard would silence it for all. |
| Tokens | `Credentials.Renew`, asked every 2 s. | The time of day as an input. The vote among the nodes' clocks sorts them all, which is too dear for each event. |

Whatever used to drop the lock is now a state that waits for an event: a dial waits for `Admitted` or `Pong`, and a round of mirroring for `Mirrored`.
A session's booleans became three enumerations (stage, role and mode), and an offer's two became one.

## What went

- Reading ahead on a socket, only for a ping's sake. Every carrier is read from its start.
- Three counts of sessions that were kept by hand in five places. They follow from the action `RoleChanged`, which is also where events and attendance will start.
- The counter of mirror calls that all rooms shared. Each lesson has a run and a serial of its own.
- A `rate.Limiter` for each member's joins, for one timestamp.

## What it cost

**It is longer.** The four packages have about 4,640 lines, where `signal` had 3,750 just before. The hope had been to save lines. The interfaces, the actions and the code that carries them out are
about 550 lines, and the comments on what is now exported are most of the rest. The savings that were hoped for lie in merging the detectors and in the simulator's copies.

**A join costs the same.** `bench` had 200 pairs and 15 classes of eight join three relays within 6 s, with thin media. The relays had four cores of a shared AMD EPYC. Each version ran 13 times, alternately.

| | Relays' cores, median (range) | Join at p99, ms |
| --- | --- | --- |
| 9cdb8be | 2.37 (2.22 to 2.61) | 394 (390 to 416) |
| The pure lesson | 2.41 (2.13 to 2.57) | 401 (387 to 417) |

The commit before the move took 2.34 cores (2.22 to 2.70) in five runs. Waiting for locks was not profiled. There is still one for each room, and the hub's is held only to find a room or to count.

## What differs, slightly

- Time stands still within an event. A sample's rates use the time at which the room's upkeep began, a few ticks of the shard before their counters are read.
- A channel whose session ends while the store confirms its `Resume` goes on to a join without waiting for a turn. The member's limit on joins still holds.

## Seen on the way, and left as it was

`TellUnheard` means to fall back on members' dials only where nobody can reply to a probe. It asks whether the connection has carried media, which on a standby is never so. So the rule for dials always runs beside the rule for replies.
The drills and the audit have always run that way. Settle it when the detectors are merged.
