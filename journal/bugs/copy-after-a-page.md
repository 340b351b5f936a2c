# A proxy's late copy landed if its twin had used an old connection

**State.** Fixed.

**Found by.** A model-run tester of the operator's tools, in the fix of [a proxy's copies](proxy-sends-a-call-twice.md).

**How it showed.** nginx repeated an addition on a connection that had last served a page. The first copy then undid a removal in 3 to 5 rooms of 10 (4 of 4 runs).

**Cause.** A room remembered each call by the earliest that it can have been sent. On such a connection that is up to a minute ago, so the twin seemed older than the first copy's connection.

**Fix.** A call is judged by its earliest date, and remembered by its latest, which is its arrival.

**Test.** `TestACallOnAnOldConnectionBarsCallsFromBeforeItsArrival` in `internal/control/api`.

**Cost.** None.
