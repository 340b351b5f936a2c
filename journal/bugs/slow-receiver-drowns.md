# After one burst, a slow receiver of webhooks never catches up

**State:** open. A model found it, and 0.7 has it.

**How it showed:** a receiver with one worker took 200 ms an event. A hundred lessons ended together, and then events came at a third of its rate. Ten minutes later the backlog had doubled, and bills were 257 s late. None was lost.

**Cause:** a sender has probes, or up to 448 requests at once. Most of those time out in the receiver's queue, which handles them all the same. The first probe that succeeds starts that again.

**Test:** `TestASlowReceiverCatchesUpAfterABurst` is expected to fail.

**Three windows that failed,** each in that test with more senders:

| The window shrinks | Catches up with | Why it was not kept |
| --- | --- | --- |
| when answers take 5 s over their type's quickest | 1 and 3 senders, not 6 | A sender whose first answer was already queued takes that for the quickest. |
| at that, and at a run of timeouts | Not 6 | It also failed `TestAReceiverThatFailsSomeTypesOrRoomsGetsTheRestAtOnce`. |
| [only at timeouts, as TCP's](../variants/webhook-window.patch) | 1, 3 and 6, not 12 | That test again: a type that hangs fills the small window, and holds up the others. |

**Next:** the last one, with no count of a request that a later one has overtaken, since that is in no queue.

**Workaround:** answer at once, and do the work from a queue of your own.
