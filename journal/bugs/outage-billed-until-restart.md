# An outage of all of a room's relays was billed for up to two hours

**State:** Fixed, from cluster version 3.

**Found by:** the project itself. A model-run outside test measured it.

**How it showed:** after 17 minutes with every node down, a visit of 5 s was billed as 960 s, marked as estimated. Without `webhook-url` the bound was two hours.

**Cause:** the estimate ran until a relay was back, or until the next checkpoint would have been due.

**Fix:** the first node to start stores when the cluster's pulse ceased, and nobody counts as present from then until that start. If other nodes ran on, [their sweep](lesson-never-billed.md) gives the bound. A room whose own relays [return later, or never](staged-start-bills-the-stop.md), has the same bound.

**Test:** `TestADiskShowsUntilWhenItsLessonRanAndAQuickRestartKeepsIt` in `internal/node`.

**Cost:** a stop of over 15 s now ends the lesson, and those who return start another. Time without a quorum [may go unbilled](stop-ends-a-visit-as-exact.md) if all of the room's relays restart before the quorum is back.

**What failed:** nothing was tried in vain.
