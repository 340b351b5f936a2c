# The next lesson's messages waited for a member of the lesson before

**State:** fixed

**Found by:** A model that checked a record of clients against the promises.

**How it showed:** A student was offline when a lesson was ended, or when the room closed. The next lesson's first message to everyone took 19 s, and failed as `undelivered` for that student.

**Cause:** Messages waited for every device that had not said `leave`.

**Fix:** They wait for no device that an `end` bars, and for nobody who was last heard before the room was shut.

**Test:** The cases "past one who was away" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`.

**Cost:** None. Only the owner knows when the room was shut, so a failover just after it opens again can bring the wait back.
