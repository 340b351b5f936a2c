# How many webhooks are sent at once

## The problem

At the turn of the hour, 40 nodes have 250,000 events. Each began with 448 requests at once, so a backend got 18,000. Most servers still handle a request whose caller has hung up.
[The first window](bugs/slow-receiver-drowns.md) only shut after that had happened, and with 40 nodes a slow receiver never caught up.

`BenchmarkTurnOfTheHour` plays the real schedules against a model of a backend, in virtual time. A request's work varies by half either way, some nodes are far busier than others, and other lessons take a third of the backend's time.
The limit is the time that the backend needs for each event once. The model showed two faults that nobody had reported:

- **Backends that did catch up were first stalled for minutes.** One with 16 workers had a queue of 115 s.
- **A backend that had become slow, with no queue, was starved.** One quick answer set the time that all later ones were compared with, so each node sent one request at a time.

## The rule

A window starts at 4 whenever its node has been idle. Each answer scales it, over a round, by the root of the aim over the time that it took. The aim is 9 s for a quick receiver.
All nodes see the same queue, so their sum settles with no word between them. A timeout halves the window. One recent event of each type may pass it, to show that what fills it only hangs. [More may now](bugs/hanging-room-fills-the-webhook-window.md), which the figures below are from before.

| Workers, and time for each event | Burst | Nodes | Times the limit, before | After | Longest queue, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 200 ms | 500 | 3 | 2.1 | 1.0 | 100 s | 12 s |
| | | 12 | 2.6 | 1.3 | 117 s | 30 s |
| | | 40 | Never | 2.3 | 180 s | 60 s |
| | 5,000 | 40 | Never | 2.4 | 537 s | 94 s |
| 4, 300 ms | 25,000 | 40 | 1.4 | 1.2 | 583 s | 35 s |
| 16, 100 ms | 250,000 | 40 | 1.1 | 1.0 | 115 s | 10 s |
| 64, 100 ms | 250,000 | 40 | 1.1 | 1.0 | 28 s | 9 s |
| 200, 50 ms | 250,000 | 40 | 1.0 | 1.0 | 0 | 0 |
| 100, 3 s | 25,000 | 40 | 1.4 | 1.1 | 216 s | 13 s |
| 400, 8 s | 25,000 | 1 | 1.0 | **1.1** | 4 s | 1 s |
| | | 40 | 2.3 | 1.2 | 138 s | 6 s |
| 400, once quick and now 7 s | 25,000 | 1 | 1.0 | **1.1** | 3 s | 1 s |
| | | 12 | Never | 1.0 | 82 s | 6 s |

Each is the worse of two runs, from a cold start and after three quiet minutes. "Never" is over ten times the limit.

**Cost:** a burst takes some rounds to reach all 448 requests: three for a quick receiver, and about eight for one that takes 8 s. After timeouts, the second and later probes are 15 to 30 s apart from the start, where they began at four a second.
With real processes and a receiver of 20 ms, 250,000 stored events took 44 s before and 43 s after, on two cores for all, and the bodies were the same.

## What each part gains

These are the ranges of three runs, as times the limit, for a burst of 500 at one worker. Each row adds to the one above.

| | 200 ms, 40 nodes | 60 nodes | 300 ms, 40 nodes |
| --- | --- | --- | --- |
| The window, with probes one timeout apart | 3.2 to 4.3 | Never | Never |
| A timeout halves the quickest times, and probes are two timeouts apart | 2.4 to 2.6 | 4.8 to 5.9 | 5.0 to 6.6 |
| A type whose last try has failed does not pass the window | 2.1 to 2.4 | 3.5 to 3.8 | 4.1 to 4.6 |

## What failed

- **An aim of 3 s over the quickest answer** kept queues at 3 to 7 s, and looked best on the first eight backends. It starved each one that had become slower than that: over ten times the limit, where the old code took 1.0. One node cannot tell others' queue from a slow receiver. [The patch](variants/webhook-short-queue.patch) is kept.
- **No passing after any timeout** failed `TestAReceiverThatFailsSomeTypesOrRoomsGetsTheRestAtOnce`.
- **Two timeouts before the second probe** left a silent HTTP/2 connection in place for too long.
- **A wrong guess:** my first model spread the lessons almost evenly, and the window alone passed. With uneven nodes it took nine times the limit. Idle nodes took the standing queue for the receiver's own time.

## What stands in the way

A node sends at least one request in 15 to 30 s, as the manual promises. So a receiver must handle about one event for each node in 15 s. That is 3 a second for 40 nodes, whose lessons make 70.
The first requests of a burst, up to nine for each node, still overload the smallest receivers once. Nodes that knew their number could share one window. That was not built.
