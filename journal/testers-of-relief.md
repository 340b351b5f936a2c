# Testing relief, and the timing of WebSocket writes

A model that had not written them tested [relief](relief.md), gathered WebSocket writes, and mirror rounds without a timer, for half an hour. It used real relays in network namespaces, on variants of `tools/rig/deep-queue`, with 57ca6be4 as the control.
The machine was busy. The load generator fell 0.1 to 0.8 s behind in most runs with a failover, so small differences mean nothing.

## Finds

- [The last relay never took the rooms of one that died behind a queue.](bugs/dead-relays-queue-holds-its-rooms.md) Relief had caused it, and it is fixed. It came from asking which rules read a peer's last report, however old.
- [Real video hides a full network from relief.](bugs/weak-network-keeps-its-video.md) Open.
- [A cut in front of a queue fails over late.](bugs/cut-in-front-of-a-queue.md) Open.
- [Bursts of loss still refuse lessons](bugs/burst-of-loss-refuses-lessons.md), though far fewer. Open.

## The other runs

| Case | Worst resume | At 57ca6be4 | |
| --- | --- | --- | --- |
| `bench resume`, at full size | 2.0 and 1.6 s | 1.8 and 1.9 s | No violation, but all four were inconclusive, with a lag of 0.06 to 0.14 s. 279 rooms moved, against 282. |
| A media port closes behind a queue | 1.1 s | 1.4 s | The relay names its port in both. |
| A relay's TCP port goes silent | 0.8 s | 0.5 s | All rooms left within 12 s, and the relay named its URL. |
| Two deaths 3 s apart, with a queue at every relay | 1.8 s | 2.1 s | |
| Two deaths 2 s apart, with no queue | 0.63 s | 0.63 s | With a lag of 4 ms. Runs that shared their cores took 1.8, 2.1 and 4.6 s, with a lag of 0.2 to 0.8 s. Of the control's, one took 0.7 s, and one collapsed with a lag of 3 s. |
| Three relays of six run 0.7, and one of each kind is killed | 1.4 s | | |
| The owner of two relays dies behind a queue | 1.6 s | 1.5 s | |
| A download fills every client's own queue for a minute | 2.0 s | 1.2 s | 6 rooms of 50 moved, against 7, and none after the first 16 s. |

`bench` also reported resends past their age in runs with a queue, in both builds. Its tap counts the rig's queue as age, and no witness ran.

**Wrong guesses.** I expected clients' own queues to send rooms back and forth. And I expected the dead relay's report to matter in a cluster of two, where a verdict needs no witnesses.

## The changed tests

- `TestAFullNetworkIsRelievedByARelayThatCarriesFarLess` demands the same counts. Its owner now reports strain, which 0.7 does not, so nothing shows that such an owner is relieved during an upgrade.
- `TestARelayBehindItsOwnQueueShedsItsOverheadEvenAlone` checks a narrower rule on purpose, and now both of its sides.
- The two tests of congestion that set `Health.Queue` keep their demands. `TestAHitchClosesARelayOnlyWhileItLasts` has the case without it.
- `TestEveryFieldIsReadForSomeType` skips only fields that are never written. It is as strict.

## Not done

- No real proxy was killed, no browser ran, and no WebSocket's send buffer was filled. Reading the gathered writes and the round without a timer showed no fault.
- While a relay is congested it ignores every miss, also of its URL. So one with hitches and a dead proxy may go on taking lessons.
- If every client has a queue of its own, every relay is spent, in both builds. Newcomers were not tried then.
