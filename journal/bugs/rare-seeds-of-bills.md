# Rare wrong bills that the model of bills found

**State:** fixed.

**Found by:** the [model of bills](../model-of-bills.md), in about one seed of 700. None was tried on real processes.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 20,213 | Visits of 54 s were billed as 2 s, with exact ends. A standby's book had the rest and was not believed, so its next 5 s became a lesson of their own. | An owner that was cut off went on noting that it watched the room, and heard nobody. That passed for a silence while its heir, whose book was missing, served the class. | A time watched with no store names its epoch. It counts only for that owner and its heir. |
| 20,367 | A stop of 12 s split a lesson, and a member's whole time in the second was billed in the first. | A short gap after a visit was filled if late time followed it, and that time was taken to be of the same lesson. | No gap is filled across another lesson's start. |
| 31,479 | A visit with no packet was billed 2 s. | Its role changed, and the first packet in the next role was dated before that, by a clock 70 ms behind. | A packet in another role lengthens no visit that has been cut. |
| 32,416 | 5.7 s of silence before the bell were billed. | The relay was held up, and read a packet from after the bell before it looked at the hours. | Such a packet counts only within 3 s of the last. |
| 40,983 | A lesson's start had the next booking's metadata. | A room kept no earlier metadata while it had neither visits nor clients. A former owner had both. | A former owner counts too. |
| 51,933 | 5 s in the waiting room were billed. | The room did not name a relay meanwhile, and its book joined what it heard before and after. | A book cuts its spans when it ceases to follow their room. |
| 52,137 | 4 s as an assistant were billed as a tutor's. | A standby had missed both changes. The bar on its span ended at the member's next visit, which was the assistant's, with no length. | Only a visit in the span's role ends a bar. |
| 70,325 | 6 s were only doubted. | After a stop of all nodes, the owner held late time back until the others had started. The room was deleted first, and left no remains. | An owner that withholds time marks the life as in doubt. |
| 71,219 and 71,859 | A new role's visit was announced in one lesson, and billed in the next. | It began just after the last visit of the class had been cut: by a packet that a slow clock dated earlier, or by the millisecond that keeps two visits' starts apart. | No packet in another role ends a visit that has been cut, and a change is dated after any empty visit that it cuts. |
| 72,994 | An observer was billed for a lesson that ran on another relay. | Two relays held a lesson each, and late time of a watcher counted beside any of the class. | A watcher's span names the lesson that ran at its start, and counts beside no earlier one. |

Seed 71,606 was the judge's fault. It took a wait in a room's next life for a bar on the life before. Seed 2,167 was the model's. It dropped a forgotten lesson some time after the hub would have, and sessions opened in between were lost.

**What was weighed for the first:** cutting the watched time when the owner learns of the move. Its book may be in the store by then, or on the disk of a process that has died.

**What failed:** the packet in the next role at first ended the visit at its own date. The next visit then began after its lesson's end, in 5 of 3,000 seeds.

**Cost:** a few bytes in a book during an outage. A visit whose end only an owner with no store saw is marked `estimated` after two moves.

**Tests:** `TestTheSilenceAtAFormerOwnerGivesNoVisitAnExactEnd`, `TestAShortGapCarriesNoLateTimeIntoTheLessonBefore`, `TestAPacketInTheNextRoleLengthensNoVisit`, `TestAVisitInAnotherRoleEndsNoBar`, `TestARoomWhoseOwnerWithholdsTimeLeavesRemains`, `TestTwoRolesInOneInstantLeaveNoVisitAfterItsLessonsEnd`, `TestAWatcherIsNotBilledBesideAClassOnAnotherRelay` and `TestALessonOfAFormerOwnerAloneKeepsItsBooking` in `internal/store/room`, `TestASpanDoesNotGoOnThroughATimeInWhichItsRelayDidNotFollowTheRoom` in `internal/control/bills`, and `TestAPacketAfterTheBellBridgesNoSilenceBeforeIt` in `internal/control/lesson`.
