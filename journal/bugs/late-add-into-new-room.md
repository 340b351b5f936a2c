# A held addition undid a removal if the room had been made again

**State.** Fixed.

**Found by.** A model-run tester with a history checker, behind stock nginx.

**How it showed.** An addition with no deadline was held in a cut of 0.75 s. The member was removed, and the room deleted and made again. The addition then landed, in 10 rooms of 10.

**Cause.** A room's memory of removals went with its record.

**Fix.** It is [kept with its calls](late-creation.md), and a deletion counts as the removal of everybody.

**Test.** `TestAHeldAdditionUndoesNoRemovalFromTheRoomsPredecessor` in `internal/control/api`.

**Cost.** The rule on additions without a deadline now reaches across a deletion, for three minutes or more.

**What failed.** The first fix carried only explicit removals over, to spare callers who make a room again. The next model-run tester got a member into the successor with no removal but the deletion.
