# A relay's death in a rush stops the joins

**State.** Open. It is smaller since two changes, below. It also stands for the run of `tools/rush -unit 23400us` that [relapsed with no fault](../waiting-is-free.md#result), which 9 further runs did not repeat.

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

**What is left.** A store that is over a second behind answers nothing in time, so it still gets copies. Takeovers cost a write for each room. A standby's socket is refused after 2.5 s, and dials again.
The rig charges a copy in full, where etcd would fail its comparison, and its prices make every repair 60 times dearer. Embedded members that ran a tenth of the time did not collapse: the worst resume was 1.8 s.

**Test.** `TestAStoreThatIsFarBehindGetsAWriteOnce` is expected to fail. `TestASlowStoreThatAnswersOtherCallsGetsAWriteOnce` and `TestStandbysChangeSlowlyWhileTheStoreIsBusy` hold the changes.
