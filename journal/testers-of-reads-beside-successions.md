# A model tested the reads beside successions

The tester was a model that had not written [the change](reads-beside-successions.md). It ran nodes as processes on four cores, and found no fault in it.

## The failover rig

| Build | The host stole | Verdict | Worst resume |
| --- | --- | --- | --- |
| df3102bd | 55% | Void, with 21 late resumes of 1,292. The other four promises held. | 10.0 s |
| df3102bd | 0% | All five held | 1.18 s |
| With the fix below | 1% | All five held | 1.03 s |

## Rounds

Three rounds had 2,169 Go clients with thin media, and 36 faults. Two had six nodes in three zones, with kills, pauses, cuts, an old disk and four losses of a zone. Eight times an owner failed, and its heir 0.5 to 3.5 s later.
The other upgraded four nodes from 0.6 among faults, with a rollback and the raise. Each node was asked all the time for rooms that no call changed. At least 52 successions were stored.

| Check | Cases | Wrong |
| --- | --- | --- |
| A read's epoch never goes back, is no older than clients saw, and has one owner | 55,044, over 194 moves | 0 |
| Reads are answered outside faults | 6,104 | 0 |
| Calls are linearizable; reads show acknowledged changes | 16,734; 15,056 | 0 |
| Removals; revoked tokens | 2,456; 145 | 0 |
| No gap over 3 s, in the round with 1% stolen | 1,284 | 0 |
| The same, in the two with over half stolen | 1,561 | 84 |
| Presence is billed; absence is not | 1,856; 1,039 | 0 |
| A short gap ends no visit | 428 | 2, like [an open bug](bugs/gap-in-a-failover.md) |
| Waiting is not billed | 1,042 | 1, [now fixed](bugs/raise-bills-a-wait.md) |

All 84 gaps were of cameras, and in 82 the relay had paused that video. Three first joins took over 6 s on the starved host. The upgrade on 518e45d0, as starved, had 19 gaps in 929, against 4 in 956.
The checker leaves out a visit's `lesson`, which appears at the raise. It found the wrong epochs and owners that were planted in a record.

## The tests

`front` is no weaker. It treats a read with no revision as before, and now refuses one from its future, as a member does.
Five guards of `own_succession.go` were taken out in turn, and tests failed for four. Nothing failed when a read trusted a notice that was older than its record, so `TestAnEarlierNoticeHidesNoLaterSuccessionOfItsPair` is new.

## Not tried

An external etcd, slow disks, a browser, and more than six nodes. So the gain at scale was not measured again.
