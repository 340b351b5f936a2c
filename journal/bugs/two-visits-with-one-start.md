# Two visits of one member had the same start

**State:** fixed.

**Found by:** the audit's seed 9302, on 518e45d0. One visit had `member.joined`, `member.left` and `lesson.ended` twice each.

**How it was traced:** that round's record was not at hand, and three more tries passed `events`. The model's judge had let two visits share a start. Once it did not, 12 of 450 runs failed. So the first cause is inferred for that round, and not seen in it.

| Cause | Effect | Fix |
| --- | --- | --- |
| An admission stores an empty visit. Late time is cut at each stored visit, so a book that had missed the wait began another in the same millisecond. | The audit's events exactly, under different IDs. No second was billed twice, but a receiver could not pair the events. | A visit begins 1 ms after an empty one. A late `member.left` no longer needs a name of its own. |
| An assistant's or an observer's visit had left the record for a page. A standby's stale span then began it again. | The bill listed that time twice, in 9 of 100 runs. Those roles add no `seconds`. Both leaves had one ID, so it is not what the audit saw. | Such a visit begins after the pages' time, as a student's does. |

Only an empty visit moves another's start, so a real repeat still shows in the audit. Its judge is unchanged.

**Wrong guess:** that `remake` or the empty disk was needed. Also, the first fix looked only in the record, and one seed in 1,500 had the empty visit in a page.

**Tests:** `TestALateVisitDoesNotBeginWithAnEmptyOne` in `internal/store/room`, and `TestNoVisitOfSomeoneWhoOftenWaitsComesTwice` and the model's judge in `internal/control/bills`.
