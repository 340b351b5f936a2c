# A tutor's removal waited a minute behind earlier calls

**State.** Fixed.

**Found by.** Model-run outside tests of permissions.

**How it showed.** While changes stayed pending, a student was still there 62 s after a `remove` that followed two mutes.

**Cause.** Calls about one member took turns, and each kept its turn for its whole 30 s.

**Fix.** A call's time runs from when it is made, and it passes its turn on once it is stored. Its later tries [only wait](retry-undoes-a-change.md). While another call is waiting, it asks for `pending` after 250 ms.

**Test.** "a removal follows pending mutes within seconds" in `web/test/calls.test.js`.

**Cost.** A removal can still wait 3 s for a try that is under way.

**What failed.** Having a later call cancel or absorb an earlier one was rejected: `admit` would drop a mute, and so would an unmute.
