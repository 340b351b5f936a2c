# After one burst, a slow receiver of webhooks never catches up

**State:** fixed. A model found it, and 0.7 has it.

**How it showed:** a receiver with one worker took 200 ms an event. A hundred lessons ended together, and then events came at a third of its rate. Ten minutes later the backlog had doubled, and bills were 257 s late. None was lost.

**Cause:** a sender had probes, or up to 448 requests at once. Most of those time out in the receiver's queue, which handles them all the same. The first probe that succeeds starts that again.

**First fix:** a window, which is wide open until requests of three rooms in a row time out. It then starts at 1, and grows with each answer that is not much slower than its type's quickest. The nearer the answers are to the timeout, the slower it grows.
Recent events may pass it in each type's reserve, and a request that a later one has overtaken does not count. So a type that hangs holds up no other.

**Cost:** the first burst still overloads such a receiver once. After timeouts, one with many workers that takes 10 s for each event needs some minutes to get all 448 requests again.

**Its limit:** in virtual time, that receiver catches up within ten minutes with up to 12 senders, and with 20 in 49 runs of 57. With 40 it did not, since their probes alone take a third of its time. In a cluster, a finished lesson's events pass to one sender within minutes.

**Second fix:** each node began with 448 requests, let 40 recent events pass its window, and probed four times a second after timeouts. All of that grew with the nodes.
[The window now starts small, and follows the time of the answers](../webhook-window.md). That receiver catches up with 40 and 60 senders. The entry has the cost. The first case, on three real nodes, now catches up in three minutes, with 929 requests for 900 events.

**Tests:** `TestOneWorkerCatchesUpAfterABurstFromFortyNodes`, `TestABurstFromFortyNodesKeepsABackendBusyAndWithinTheTimeout`, `TestABackendThatHasBecomeSlowWithNoQueueStillGetsManyRequests`, `TestASlowReceiverCatchesUpAfterABurst`, `TestAReceiverWithOneWorkerCatchesUpWithManySenders` and `TestASlowReceiverWithManyWorkersGetsManyRequestsAgainAfterAnOutage` in `internal/egress/webhook`.

**Windows that failed,** each in the first test with more senders:

| The window shrinks | Catches up with | Why it was not kept |
| --- | --- | --- |
| when answers take 5 s over their type's quickest | 1 and 3 senders, not 6 | A sender whose first answer was already queued takes that for the quickest. |
| at that, and at a run of timeouts | Not 6 | It also failed `TestAReceiverThatFailsSomeTypesOrRoomsGetsTheRestAtOnce`. |
| [only at timeouts, as TCP's](../variants/webhook-window.patch) | 1, 3 and 6, not 12 | That test again: a type that hangs fills the small window, and holds up the others. |
| at a run of timeouts, and doubles while answers are near the quickest | 1 and 3, not 10 | A queue of 8 s passed for the quickest, and the next round doubled it. |
| the same, with growth by the time that is left | 1 to 20 | A receiver with many slow workers got 108 of 3,000 events in four minutes. So a window of 4 with no sign of a queue now doubles, and only timeouts shut it. |
| the same, growing only if the window is full at an answer | 1 to 20 | Answers that come together each found it not full, which doubled that receiver's time under the race detector. It now grows if events wait. |
| the same, counting every request in flight | 1 to 20 | Now and then the hanging type's retries filled it, as above. |
| the same, passing only news of a room with no request in flight | Not tried | A lesson's hanging event then held up its others. Any recent event may now pass. |
