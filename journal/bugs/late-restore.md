# A late restore brought back a deleted room

**State.** Fixed.

**Found by.** A model-run tester of the fixes for late calls.

**How it showed.** A restore lay 0.5 s in a paused node, and its repeat passed elsewhere. The room was deleted, and the first call then restored it, in 10 rooms of 10. A proxy's copy did the same.

**Cause.** A restore noted its call, but never asked whether it was late.

**Fix.** It asks, for each room that it would make, by the same rules as any change.

**Test.** `TestAProxysLateCopyOfARestoreBringsBackNoDeletedRoom` in `internal/control/api`.

**Cost.** One more note in each room of a restore. The other rooms of a refused page are stored.
