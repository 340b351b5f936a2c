# A proxy's late copy of a drain undid its end

**State.** Fixed.

**Found by.** A model-run tester with a history checker, behind stock nginx.

**How it showed.** Drain, undrain, and the relay drained again by itself (3 of 3 runs).

**Cause.** Only rooms remembered their calls.

**Fix.** A relay's entry does too, under the same rules.

**Test.** `TestAProxysLateCopyOfADrainUndoesNothing` in `internal/control/api`.

**Cost.** About 60 bytes in the entry for each recent call.
