# An owner that had missed an end brought its guests back

**State:** fixed

**Found by:** the [model of bills](../model-of-bills.md), in 1 of 1,500 seeds. Real processes have not shown it.

**How it showed:** an owner lost the store just before `end`. Its standby applied the end, and then got a mirror call of that owner. It opened the guests' sessions again, took the room over, and served them in a new lesson.

**Cause:** a session counts as let in at the revision that its relay has when it opens. That was the standby's, which was past the end.

**Fix:** a standby takes no guest from a call that was made under a record from before the end. It still takes what that owner has heard.

**Test:** `TestAnOwnerThatHasMissedAnEndBringsNoGuestBack` in `internal/control/lesson`.

**Cost:** none.
