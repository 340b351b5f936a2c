# An honest `seen` released a room beside nodes of bcdecc3, and could end a stay

**State:** Fixed. It came with 037b70c, [the fix for a store that went back](store-gone-back-strands-lessons.md).

**Found by:** a model-run outside test of the fix that it names. The restored room was found by reading.

**How it showed:** one node of three was upgraded. The store had no quorum for 5 s while that node was cut from its clients. Rooms were released in 3 of 3 runs, and in one of them two stays ended with `bad_token`. From 4f52032 it was 0 of 2, and no single fault showed it.

**Cause:** a standby of bcdecc3 sends its claim's route before that is stored, and `outrun` took this for a store that went back. It also took any epoch later than the node's start for an earlier release of the room, though a restore gives one too. Both refusals were final.

**Fix:** while a node of bcdecc3 is registered, a route with a later epoch and no later revision may be a claim, and releases nothing. The record says when `seen` last released the room (`outran`). Every refusal of this rule is `unavailable`.

**Test:** `TestARoomThatWasRestoredInANodesRunStillOutrunsARoute` and `TestARoomOutrunsARouteAboveItsRecordOnceInANodesRun` in `internal/control/cluster`. A third, of a claim's route, went with the support for bcdecc3. The outside test's script released 2 rooms just before the fix, and none in 3 runs with it. The restored room was not played on real nodes.

**Cost:** one more field in the record. If a store goes back while a node of bcdecc3 is registered, a client whose route looks like a claim waits until the upgrade ends. One whose epoch is ahead of the clock waits for the clock, where it was told to join again.

**What failed:** nothing was built in vain. Raising the epoch to the client's own would need no wait, but a liar could then put it beyond every later restore.
