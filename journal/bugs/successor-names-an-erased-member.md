# A recorder that takes over names a member who was just erased

**State.** Fixed.

**Found by.** A model tester, at 111370a9, on real processes: [its report](../testers-of-erasures.md).

**How it showed.** A child's client was killed, and the child was erased a second later, without being removed. The recorder then changed. Its successor's first notes had the child's ID and name, though the erasure was `done`. No sound or picture came back.
It was one of 56 erasures under random faults. With a paused client and a killed recorder it showed in 2 of 2 runs. It did not without the recorder's kill, or if the child was removed first.

**Cause.** A member who falls silent stays on the roster for a while. A session that lives through the erasure withholds them until they are heard: `session.moveTo`. One that begins afterwards does not know of the job, and its folder's number is too high to be voided.

**First fix.** A claim carried the jobs that were asked for during its lesson. It lacked one that its relay had yet to learn, or that a slow clock had dated before the lesson.

**Fix.** A session [names nobody who has not been heard since it began](../unheard-members.md), so it needs no list of jobs.

**Tests.** `TestARecorderThatTakesOverNamesNobodyWhoWasErasedAndIsGone` in `internal/egress/recording`, whose claims carry no job, and `TestTheRecordersRosterSaysWhoIsNotBeingHeard` in `internal/control/lesson`.
