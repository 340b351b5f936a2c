# A pending call dropped 15 s of heard time, and began a lesson

**State:** fixed.

**Found by:** a tester (a model), on real processes, first in a random round.

**How it showed:** a relay was cut off with its classes for 45 s. Meanwhile the backend ended a lesson, deleted a room, or removed or sent back a member. That call stayed `pending`, and the class went on. The 15 s after the call were in no bill, and nothing was logged.
After an `end` or a deletion the rest was billed as a new lesson, which nobody had begun and whose report was empty. A deletion with a restore 3 s later lost those 3 s.

**Cause:** a connection outlasts a move by some seconds, so `heardParts` takes the 15 s after a bar for no attendance. It did so even when the span went on far beyond them, which shows that the member was served all along.
And `trackBars` noted a member as back when the room's next life had one with their ID.

**Fix:** a span that outlasts those 15 s, by more than a visit's accuracy, is billed whole. It then adjoins its lesson, and makes a further bill of that. Only a member of the same life can be back.

**Second fix:** that left out a class that went on for under 18 s, since a book could not tell it from a connection that only lingers. A client that moves closes its channel with the former owner, and one that stays keeps it.
So an owner with no store notes each member's last packet beside an open channel, as the span's `Served`. A bar cuts only what follows that.
The model now owes every packet that an owner with no store has served, whatever the record says by then. Seed 61,413 then showed such time only doubted, since its owner had kept the room, and a deletion left no remains. The owner's write now marks that life as in doubt.
On real processes, with a class that went on for 12 s, 4 of 4 rooms were short before, and none after.

**What was weighed:** the record's list of a former owner's clients says who has not moved, but not when they did, and the visit may be in a page by then. Pings would add a round trip for each person in each second of an outage.

**Limits:** a member whose channel is down as well goes by the first rule. One whose close of the channel is lost is billed until their client closes the connection.

**Cost:** 23 bytes in a span, while its owner has no store.

**Tests:** `TestTimeServedWhileACallIsPendingIsBilledWholeInItsLesson`, `TestAShortTimeServedWhileACallIsPendingIsBilled`, `TestTimeServedWhileACallIsPendingOutlastsTheRoom` and `TestTheNextLifesMembersLeaveNoHoleInLateTime` in `internal/store/room`, and `TestAnOwnerWithNoStoreNotesUntilWhenItHadEachClientsChannel` in `internal/control/lesson`.
