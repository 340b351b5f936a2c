# A visit lay outside the lesson that billed it

**State:** fixed.

**Found by:** two model testers, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The class left, and `end` came 13 s later. An observer was billed until then. | `settle` finished a cut visit before it had found the lesson's end. | It finds the class's last packet first, and cuts each watcher's visit there. |
| A lesson passed 200 visits. Its bill had no tutor, and the next had all of the tutor's time. | Open visits moved whole into the next lesson. | `splitLesson` cuts them at the boundary. Only the owner knows how far they reach, so `Track` begins no visit in a full lesson, and the first packet does. |
| With no webhook, 37 s of a cut went to the lesson before. | Late time took the first lesson that had ended within 15 s. The guard against that needed a number that only webhooks gave. | `lessonAt` gives a piece to the last lesson that had begun by its start. |
| In the seeded model, a relay that had been cut off became the owner again by a join. The new lesson's visits began 83 s before it. | `Observe` put every unstored visit into the running lesson. | It begins none before that lesson's start, and the rest is billed late. |
| A relay was cut off with its class for 40 s. The further bill lacked the observer. | A watcher's time was never billed late. | It is, as far as the class's time reaches. |

**Cost:** an observer who is removed while the whole class is away for under 15 s is billed to the class's last packet, even if the class returns. At the 200th visit, a gap that is open at that moment is not bridged.
Late time that began before any stored lesson is now a lesson of its own. It used to join one that began within 15 s after it.

**Tests:** in `internal/store/room`, `TestAWatchersVisitEndsWithTheClasssTime`, `TestAFailedJoinKeepsNoWatchersVisitGoing`, `TestLateTimeJoinsNoLaterLessonBeforeLessonsHaveIDs`, `TestALessonThatNeverEndsKeepsEveryStayOnceInABoundedRecord`, `TestLateTimeGoesToTheLessonOfItsStart`, `TestTimeBeforeTheRunningLessonIsAnothers`, `TestAWatchersLateTimeIsBilledAsFarAsTheClasssReaches` and `TestAWatchersLateTimeWaitsForTheClassToBeHeard`.
