# Two miscounts of attendance, seen only in virtual time

**State.** Fixed by [books](../books.md). No estimate is left, an owner begins no visit in time that a page may cover, and a span stays in its book until a stored visit covers it. The tester's seeds were of its own model, and were not replayed.

**Found by.** A model tester, with seeded runs of the room's record: [its report](../testers-of-fixes-first-packets-and-streams.md#leads). 7312fad7 has both.

**How they showed.** Visits overlapped for 27 seeds, and over 3 s went unbilled for two.

**Causes.** The first needs all of a room's relays cut off for 15 minutes, so that its lesson ends with an estimate. Another relay's late visit then moves that lesson to a page before the owner has written, and the owner bills the estimated time again.
In the second, a write overtakes a member's only packet, and the member then falls silent. Up to 15 s of that silence would otherwise be billed. It is what [a wider fix](visit-after-a-failed-join-unbilled.md) left.

**Test.** `TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost` in `internal/control/bills`.
