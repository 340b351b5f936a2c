# A reload on a cut-off former owner ended as `replaced`

**State:** fixed.

**Found by:** a model-run outside test, on three real nodes.

**How it showed:** an owner was cut off from the other nodes, but not from clients. A member reloaded, and got in at the new owner. Each later reload then ended with the final `replaced` (3 of 3), though it was their only page.

**Cause:** the former owner still had an open reservation, so it let each new page in, and sent its own stale revision. That was below the one at which the page before had entered the new owner, so the new page passed for the earlier.

**Fix:** a client that enters on another's reservation gets routes with no new revision, as in a hint, until a record lists it. It is then sent the route again.

**Test:** those in `internal/control/lesson/readmit_test.go`.

**Cost:** until it is listed, such a page counts as new. If it goes offline and its member uses another device at the new owner, it can come back once that one has left.
