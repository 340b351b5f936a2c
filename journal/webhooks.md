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

## Two kinds of failure

With only a back-off for each event, a full backlog makes 550 requests a second of a receiver that is trying to start. With only one for the receiver,
a few events that it always refuses make all others wait. So there are both. No answer, 429, 502, 503 and 504 tell of the receiver: after three in a row it gets one
request at a time, up to 30 s apart. Every failure also puts off its own event, for up to 10 minutes. A redirect is a failure, since a login page answers 200.

In virtual time, every event came through a day of each of five kinds of failure, within 11 minutes of its end.

## Speed

`BenchmarkRushOverTLS` offers 6,000 events a second for 10 s to one sender: a whole cluster's joins, as many leaves, and the lessons' starts and ends. Its receiver
takes 50 ms, and shares the process and two cores.

In six runs on a busy machine, the 99th percentile from an event to its answer was 0.50, 0.61, 0.65, 0.69, 0.70 and 0.97 s. That includes opening up to 512 TLS connections
in the first second. Both ends together took 150 µs of CPU an event.
