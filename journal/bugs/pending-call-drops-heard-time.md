# A pending call dropped 15 s of heard time, and began a lesson

**State:** fixed, except for a class that goes on for under 18 s.

**Found by:** a tester (a model), on real processes, first in a random round.

**How it showed:** a relay was cut off with its classes for 45 s. Meanwhile the backend ended a lesson, deleted a room, or removed or sent back a member. That call stayed `pending`, and the class went on. The 15 s after the call were in no bill, and nothing was logged.
After an `end` or a deletion the rest was billed as a new lesson, which nobody had begun and whose report was empty. A deletion with a restore 3 s later lost those 3 s.

**Cause:** a connection outlasts a move by some seconds, so `heardParts` takes the 15 s after a bar for no attendance. It did so even when the span went on far beyond them, which shows that the member was served all along.
And `trackBars` noted a member as back when the room's next life had one with their ID.

**Fix:** a span that outlasts those 15 s, by more than a visit's accuracy, is billed whole. It then adjoins its lesson, and makes a further bill of that. Only a member of the same life can be back.

**What remains:** if the class goes on for under 18 s after the call, its time ends at the call. A relay's book cannot tell that from a connection that only lingers.

**Cost:** none.

**Tests:** `TestTimeServedWhileACallIsPendingIsBilledWholeInItsLesson` and `TestTheNextLifesMembersLeaveNoHoleInLateTime` in `internal/store/room`. `TestAShortTimeServedWhileACallIsPendingIsBilled` is expected to fail.
