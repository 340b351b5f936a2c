# A recorder that takes over names a member who was just erased

**State.** The case that was seen is fixed. The two under Limits are open.

**Found by.** A model tester, at 111370a9, on real processes: [its report](../testers-of-erasures.md).

**How it showed.** A child's client was killed, and the child was erased a second later, without being removed. The recorder then changed. Its successor's first notes had the child's ID and name, though the erasure was `done`. No sound or picture came back.
It was one of 56 erasures under random faults. With a paused client and a killed recorder it showed in 2 of 2 runs. It did not without the recorder's kill, or if the child was removed first.

**Cause.** A member who falls silent stays on the roster for a while. A session that lives through the erasure withholds them until they are heard: `session.moveTo`. One that begins afterwards does not know of the job, and its folder's number is too high to be voided.

**Fix.** A claim carries the jobs that were asked for during its lesson: `Keeper.JobsDuring`. The new session withholds those whom they take until it hears them: `session.meet`.
The recorder's own list would not do, since one that has just started never applied the job. Nor would all of the room's jobs, which would leave silent members unnamed in every later lesson.
Hearing a withheld member also counted them as told, even if they had left the roster meanwhile. It no longer does.

**Cost.** A successor cannot tell who has been heard since their erasure. So one who stayed, or who joined after everyone was erased, is named in its notes only from their next frame.

**Limits.** These come from reading the code, and were not reproduced. The claim lacks a job that its relay has yet to learn. If the recorder already has that job's number from another relay, its folder is not voided either, and the name is noted.
The claim also lacks a job that a slow clock dated before the lesson's start.

**Tests.** `TestARecorderThatTakesOverNamesNobodyWhoWasErasedAndIsGone` and the two after it in `internal/egress/recording`, `TestAClaimCarriesTheErasuresOfItsLesson` in `internal/control/api`, and `TestARelayKnowsWhichErasuresCameDuringALesson` in `internal/egress/report`.
Each has stand-ins for the other parts. The tester's run on real processes was not repeated.
