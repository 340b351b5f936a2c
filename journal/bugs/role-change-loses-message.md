# A change of role lost a message when the relay died

**State:** fixed

**Found by:** a tester (a model) that checked a record of clients against the promises, on f56a07b1.

**How it showed:** a student was made an observer while a message was on its way, and the relay died. They were connected throughout and never got it. The sender was told `undelivered`.

**Cause:** a new owner dates a member's coming by their last visit, and withholds earlier messages. A change of role begins a visit for the bill's sake, so it passed for a coming.

**Fix:** `comingStays` in `internal/control/lesson/comings.go` leaves out each visit that adjoins the one before: after a change of role, or where a late visit was cut. A wait between two visits is still a coming.

**Test:** `TestWhoGetsAMessageDoesNotDependOnHowABillCutsStays` in `internal/control/lesson`.

**Cost:** none.
