# A page that was reloaded without the store outlasted an end

**State:** fixed while the room stays with its owner, and open if that has lost it or restarted.

**Found by:** a tester (a model), on f56a07b1. The [model of bills](../model-of-bills.md) then found the case of a move, in 13 of 600 seeds.

**How it showed:** a student reloaded while the store had no quorum, and their link was down when it returned. The backend called `end` and got 204. The page then connected again by itself, and began a second lesson, which was billed.

**Cause:** `end` keeps out each client that has seen an earlier revision. One that an owner lets in without the store has seen none, like a newcomer.

**Fix:** `wasEnded` in `internal/control/lesson/join.go` goes by the member's device for such a client. The owner confirms that device, and it has the revision of the page before.

**Test:** `TestAReloadWithoutTheStoreDoesNotOutlastAnEnd` in `internal/control/lesson`.

**Cost:** none.

**Still open:** if the owner was cut off and the room has moved, only the former owner knows the page. If the page reaches the heir before that relay learns of the end, it begins a lesson. So it does if the owner restarts before it has the store again. `TestAReloadOnAFormerOwnerDoesNotOutlastAnEnd` is expected to fail.

**What was weighed for that:** such a page's dial has an epoch and no revision. So has a newcomer's that any relay has given a hint. Refusing earlier epochs would close the door on a newcomer whom the former owner had hinted. Refusing pages older than the end would do so to one who waits in the line while the lesson before is ended. A cure needs the client to say that it has been welcomed.
