# An idle external etcd that was far away had half of a modest load refused

**State.** Fixed up to 0.5 s a change. It came with [another fix](external-etcd-collapses.md), and no release had it.

**Found by.** A model-run tester of the newest fixes.

**How it showed.** With answers delayed by 150 ms, one node refused half of 60 changes a second. ce391a4 refused none.

**Cause.** A change is two round trips, so none was quick, and the node never sent more than 8 at once.

**Fix.** While changes take under 0.5 s, a full window gains one place for each round trip.

**Test.** `TestAFullWindowGrowsOnAStoreThatIsOnlyFarAway` in `internal/store`.

**Cost.** The window takes seconds to grow there, and some changes are refused meanwhile. If every change takes over 0.5 s, a node still sends 8 at once.

**What failed.** Going by the quickest answer seen was dropped on paper: a change that writes nothing takes one round trip, and would make every write look queued.
