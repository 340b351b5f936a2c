# A held addition undid a removal if the room had been made again

**State.** Fixed.

**Found by.** A model-run tester with a history checker, behind stock nginx.

**How it showed.** An addition with no deadline was held in a cut of 0.75 s. The member was removed, and the room deleted and made again. The addition then landed, in 10 rooms of 10.

**Cause.** A room's memory of removals went with its record.

**Fix.** It is [kept with its calls](late-creation.md).

**Test.** `TestAHeldAdditionUndoesNoRemovalFromTheRoomsPredecessor` in `internal/api`.

**Cost.** The rule on additions without a deadline now reaches across a deletion, for three minutes or more.
