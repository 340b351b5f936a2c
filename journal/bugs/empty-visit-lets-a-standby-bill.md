# An empty visit let a standby bill time that nobody was served

**State:** fixed.

**Found by:** a tester (a model), on real processes, first in a random round. 57ca6be4 does the same.

**How it showed:** a class could reach only a standby that had no store, for 30 s. Its owner heard nothing, and ended the visits at their last packets. Meanwhile the backend changed a student's role.
That student alone then got a further bill for 27 s in the old role, in 6 of 6 rooms. Two rooms with no change had none.

**Cause:** a standby's span adds nothing after a visit whose end the owner saw. A new role begins an empty visit, which parts that span in two. The second part followed only the empty visit, so it was believed.

**Fix:** in `heardParts`, the owner's word carries on past an empty visit, if the owner saw that one's end too. This also covers an admission, and a join that never connects.

**Cost:** none.

**Test:** `TestAnEmptyVisitLetsNoStandbyOverruleAnOwnerThatListened` in `internal/store/room`.
