# An addition that was refused as `room_full` took effect later

**State.** Fixed.

**Found by.** A model-run tester with a history checker, behind stock nginx.

**How it showed.** nginx repeated the addition of a ninth member, and the caller got 409. It removed somebody else. The first copy then added the ninth, in 9 and 10 rooms of 10.

**Cause.** A refusal abandoned the write, and with it the room's note of the call.

**Fix.** A refusal is noted too, and no copy of a refused call passes. It is no rival of other calls.

**Test.** `TestAProxysLateCopyOfARefusedCallChangesNothing` in `internal/control/api`.

**Cost.** A refused change costs a write. Its repeat with no deadline, on a connection that has been idle since before the refusal, gets one `unavailable`.

**What failed.** Marking every call on a missing room as refused was wrong: its deletion succeeds, and must bar an earlier creation.
