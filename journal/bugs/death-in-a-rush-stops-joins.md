# A relay's death in a rush stops the joins

**State.** Fixed, in two steps. It also stood for the run of `tools/rush -unit 23400us` that [relapsed with no fault](../waiting-is-free.md#result), which 9 further runs did not repeat.

**Found by.** [A model tester](../model-test-of-the-line.md), at 2a7b4f5e.

**How it showed.** A relay of six died while joins waited for a slow store: `tools/rush -apart -kill 8s`, or `-unit 23400us -kill 8s`. Within 3 s joins stopped for the 9 s that were still watched, and nodes said that the store had no quorum.
With the store at 30% of the rush's needs, running lessons resumed after up to 13.6 s, which breaks the promise of 3 s. At 60% they did so after 3.8 s in one run of nine, on a host that lost time.

**Cause.** The line bounds only the joins' calls. After the death, takeovers and repairs brought the store 1.1 to 2 s of work each second, and each was sent again every second, since nothing told a late answer from a lost one.
The store fell 5 to 7 s behind. Every call was then given up after 2.5 s, and still had to be served. So nodes seemed to lack the store, stopped saying `queued`, and their clients dialled again.

**What changed.** A call is not sent again before three times the usual answer, if the store has answered another meanwhile. While joins wait for a slow store, a relay repairs one room in a round of those that can wait, and not five.

| Six runs each, a relay lost after 8 s | Before | After |
| --- | --- | --- |
| 60%: people in after 20 s, of 446 | 183 to 214 | 230 to 380 |
| 60%: refusals for each | 6.3 to 9.1 | 0.06 to 1.2 |
| 60%: worst resume | 1.5 to 2.2 s | 1.8 to 2.8 s |
| 30%: people in | 100 to 157 | 142 to 160 |
| 30%: refusals for each | 9 to 21 | 2.4 to 4.5 |
| 30%: worst resume | 1.3 to 13.6 s, two over 3 s | 2.2 to 6.9 s, one over 3 s |

The builds ran in turn, seven cases at once on four cores each. `bench` gave no verdict in 10 of the 12 runs before, and in 6 of the 12 after.

**What each gains.** These are refusals of newcomers in all, at 30% and until 17 s, in three runs. The first change was tried in a bolder form, which did not ask for an answer meanwhile. That would put a takeover's copy off just after an election.

| Change | Refusals | Worst resume, s |
| --- | --- | --- |
| None | 987 to 1,086, with standbys' sockets | |
| No early copies | 169 to 429 | 1.6, 7.6, 2.4 |
| One repair a round | 422 to 555 | 3.1, 1.6, 2.4 |
| Both | 39 to 101 | 2.4, 1.8, 2.5 |
| Both, and 5 s for a batch | 35 to 69 | 1.8, 3.0, 2.8 |
| Both, and one call at a time for failovers | 0 to 20 | 2.5, 1.6, 2.7 |

The last two were left out. Receipts rest on a call's deadline, and a failover should not wait for another's call.

**The second step.** Each row adds to the one before, for `tools/rush -unit 23400us -kill 8s` on four shared cores. The runs vary widely.

| Change | Runs | People in after 28 s, of 446 | Refusals | Worst resume, s |
| --- | --- | --- | --- | --- |
| None | 1 | 176 | 622 | 2.2 |
| [Succession](../succession.md), with other work on the line | 4 | 148 to 243 | 0 or 1 | 2.7, 3.0; not measured in two |
| Nodes follow the successions, and an heir needs no read after a recent answer | 1 | 144 | 0 | 2.8 |
| No early copy unless a member seems dead, and repairs that can wait rest while answers take over 0.5 s | 3 | 187 to 317 | 0 to 2 | 1.6 to 2.6 |
| An owner of such a store says `isolated` after 1.5 s, and not 0.8 | 4 | 183 to 262 | 0 | 1.8 to 2.7 |
| And goes by every answer, not only by its probes | 3 | 282 to 350 | 0 | 1.8 to 2.9 |

The last two end a loop. A slow store made owners say `isolated`. Clients whose first standby had died then searched at every node, each search was a read that passed the line, and those reads were half of the store's work.

**What is left.** Joins fall to one or two a second for up to 6 s after the death, while its people get their new sockets. A takeover still waits behind up to 0.9 s of joins.
The rig's prices are 60 times a real store's.

**Test.** `TestAStoreThatIsFarBehindGetsAWriteOnce`, `TestAStoreThatIsFarBehindMakesNoClientSearchUntilItIsSilent` and `TestWhileJoinsWaitForAStoreThatIsFarBehindOnlyRoomsWithNoStandbyAreRepaired`.
