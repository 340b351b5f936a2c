# One visit of 8 s was never billed

**State:** fixed.

**Found by:** a model tester, in [the last check](../last-check-of-the-promises.md), on nodes that had lost over half of their CPU.

**How it showed:** a member gave up a join, joined again slowly, and stayed for 8 s. No bill had that visit, and the lesson ended with them in it. No fault had been made.
To repeat it, a node was stopped for 150 ms in every 160, while a second member dialled three times a second. Then 4 of 17 such visits had no bill. With the fix, none of 18.
A second model tester traced it too, and needed no lack of CPU. At a round trip of 100 ms, with students arriving 2 s apart, 10 of 20 tutors were billed short. With the fix, none of 8.

**Cause:** a span of packets begins with the last connectivity check, but is noted only when the handshake is complete, a round trip or more later. A write in between moved the record's `Observed` past its start.
The next write closed the failed join's empty stay because of that span, and then took the span for one that it had already judged.
Such a span began a stay only once it was 3 s past `Observed`. Every dial of anyone moves that on, so it never was. The first packet after 15 s of silence could be overtaken in the same way.

**Fix:** a span that follows a stay which the record still has open is news, whatever its date. And a span that is in no stay begins one at once, if it has not ended and its member is listed, connected and counts.

**Test:** `TestAVisitIsBilledIfAWriteOvertakesItsFirstPacket` in `internal/store/room`.

**Cost:** none.

**What failed:** sixteen tries with a failed join and a slow one were all billed, since it also takes a write at that moment, and more within every 3 s. The first guess, an empty stay's `Barred`, was wrong.
Dating a span from the report of its handshake was ruled out on paper. It would not cover the return from a silence.
