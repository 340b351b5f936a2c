# The sender of webhooks

## The problem

A backend bills by attendance, so each event must arrive at least once: through a relay's death, and a receiver that is down for a day.
On the hour a cluster has 2,000 joins a second. This is the part that delivers them. [Another entry](attendance.md) has where they come from.

## Where events wait

| Option | Verdict |
| --- | --- |
| A queue on the relay's disk | It dies with the machine, and most relays have no data directory. |
| A key in the store for each event | A further write for each join and each delivery, on the store's one applying thread. |
| An outbox in the room's record, added to by the write that a join already makes | Chosen. The sender then stores nothing. |

So the owner offers whatever the outbox holds, as often as it likes, and drops an event with its next write once `Done` names it.
An ID is a hash of the outbox's name and the event's number, so a successor needs no more than the record. A full sender refuses an offer,
and the event stays where it was. The limit is 250,000 events or 128 MiB.

## Order

My first sketch sent each room's events in order. Then one event that the receiver always refuses, such as a type that it does not know,
would hold back that lesson's bill for three days. Eight joins at 300 ms each would also pass the goal of 2 s. Standard Webhooks promises no order, and each event has its time.

## Whose failure it is

With only a back-off for each event, a full backlog makes 550 requests a second of a receiver that is trying to start. With one verdict on the whole receiver,
[a type or a room that always fails makes all others wait](bugs/failing-webhooks-hold-up-others.md). So no answer, a 429 or a 5xx holds back only what is like it.

| After | What waits |
| --- | --- |
| Any failure | That event, for up to 10 minutes |
| Three in a row | All retries |
| Those of three rooms in a row | New events of each type whose last try failed |

What waits goes as probes, a quarter of the trouble's length apart, and at most 30 s. They take turns at blaming the rooms and the types. A new event of an untroubled room
may take two probes early, so it seldom waits, and the rate stays the same. Any other answer releases everything.

Each type has its own queue, with the newest event first, and eight requests in reserve for new events. So tries that hang cannot take all 512. [A window](webhook-window.md) bounds the rest. A redirect is a failure, since a login page answers 200.

In virtual time, every event came through a day of each of five kinds of failure, within 11 minutes of its end.

## Speed

`BenchmarkRushOverTLS` offers 6,000 events a second for 10 s to one sender: a whole cluster's joins, as many leaves, and the lessons' starts and ends. Its receiver
takes 50 ms, and shares the process and two cores.

In six runs on a busy machine, the 99th percentile from an event to its answer was 0.50, 0.61, 0.65, 0.69, 0.70 and 0.97 s. That includes opening up to 512 TLS connections
in the first second. Both ends together took 150 µs of CPU an event.
