# After a return to a snapshot, a dead relay's book billed time again

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** the store was copied 5 s into a lesson of 30 s. A standby died at 20 s, and stayed down. After the bill, all nodes were stopped, the store was put back, and all were started. A further bill added 14 s, so the sum was 44 s, and 47 s in a second run. With that book deleted, it was 30 s.

**Cause:** the store no longer has the visit that covered the standby's span, so the span looks late. Its twin has the same bytes: the store went down at 5 s, the lesson ran until 20 s, and only that standby kept its disk. There the further bill is right.

**Fix:** relays' disks show [what history the store has lost](../rollbacks.md), and a lesson that ended in it is not billed late.

**Test:** `TestAReturnToASnapshotBillsEachSecondOnce` in `internal/control/bills`, and the twin after it.

**What failed:** on paper, reading standbys' books before the first bill. That puts the time under the old ID, but only if the standby is back by then.
Also on paper, dropping a book that has seen a later revision than the store. It loses every lesson that was running at the stop, and a quiet room has no later revision.
