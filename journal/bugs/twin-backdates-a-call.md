# A harmless late copy made its call seem older, so an overtaken call undid it

**State.** Fixed. No release had it.

**Found by.** A model-run tester of the fixes for late calls.

**How it showed.** Set A and set B waited in a node that was cut off for 0.6 s. Set A was acknowledged elsewhere. Both then landed, and B stayed, in 10 rooms of 10.

**Cause.** A copy replaced its call's note, date and all.

**Fix.** The note keeps the later date.

**Test.** `TestALateCopyDoesNotBackdateItsCall` in `internal/store/room`.

**Cost.** None.
