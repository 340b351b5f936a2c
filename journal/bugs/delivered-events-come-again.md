# A deletion or a takeover repeated events that were delivered

**State:** fixed.

**Found by:** two model testers, on real processes with no fault. One followed "Billing" alone, and charged a child 94 s for 82 s.

**How it showed:** a room was deleted at a node that was not its owner, soon after its bill. Each `lesson.ended` and `report.ready` came twice, under the same ID.

**Cause:** delivered events stay in the record until its next write, and only the owner knew which they were.

**Fix:** the owner sends [receipts](../receipts.md) to the nodes that may take them over. "Billing" now says to drop repeats, and to call `end` between bookings.

**Cost:** see there.

**Test:** `TestANodeThatTakesOverEventsRepeatsNoneThatWasDelivered` in `internal/egress/events`.
