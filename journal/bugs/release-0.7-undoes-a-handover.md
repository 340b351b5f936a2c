# A node of release 0.7 could undo a takeover

**State:** fixed before it was released.

**Found by:** a model, by reading the two releases side by side. It was not seen on real processes.

**How it shows:** in a rolling upgrade, a new standby's takeover races a change, in a store that has had a succession. The standby serves the room. An old node's next write names the old owner again, at the old epoch.

**Cause:** the [handover](../succession.md#a-takeover-that-races-a-change) raised its record's revision only in a store with no succession. Release 0.7 takes a handover that is newer than its record for a claim, which alters no room, and deletes it.

**Fix:** the transaction raises the record's revision whenever the record is newer than the last succession. It cannot compare two keys, so it compares both with a revision that the heir knows to lie between them.
Only such a handover is served or read. Any other still voids the writes in flight, and the next write carries it out, so a takeover cannot lose for ever.

**Not chosen:** a new cluster version. Until the raise, it would need the claim's code beside the handover's.

**Cost:** a takeover that races a change needs a second write if a succession lands between the two, or the heir has not heard of the last one. Release 0.7 always needed it.
A standby of 0.7 still leaves claims, for which a new node does not wait. So its takeover can lose several rounds to a stream of changes until it is upgraded.

**Tests:** `TestNobodyActsOnAHandoverThatRelease07WouldWriteOver` and `TestATakeoverThatRacesChangesNeedsOneWrite` in `internal/store`.
