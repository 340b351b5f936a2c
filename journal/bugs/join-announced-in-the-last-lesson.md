# A join was announced under the lesson before its own

**State:** fixed.

**Found by:** the seeded model of bills, in 3 of 1,200 seeds, each with a fault at the room's owner.

**How it showed:** a lesson is over, but its owner has not yet stored that. Someone joins, and their `member.joined` names that lesson. The next write ends it, and starts another with their visit.

**Cause:** a join first has the owner store what it knows, which ends such a lesson. A node that does not yet serve the record's epoch skips that, and `Track` announces the visit at once.

An admission or a new role did the same. Its visit was then finished with no length and marked `Void`, and was listed in a bill that had ended before it.

**Fix:** an open visit no longer shows that a lesson goes on. Only a packet or a dial of the class within the last 15 s does, and otherwise the member's first packet begins the visit.
A join at the owner has just stored such a packet. Any other change reads the owner's book, which is at most 13.5 s old while that owner has the store. `undoAdmissions` is deleted, and so is the judge's exemption. `Void` is [only read](void-visit-lengthens-its-lesson.md).

**Options:** leaving every admission to its first packet needs no book, but adds a write to each, and messages go by the visit's start. Having the owner hold the event back fails if an heir with less evidence then withdraws one that has gone out.

**Cost:** no write. An admission or a new role reads one book if the room has had no write for 15 s. A node shares that read for a second, and a book of 750 rooms has 81 KB.

**Tests:** `TestAJoinNamesItsOwnLessonThoughTheRecordLags`, `TestAJoinNamesItsOwnLessonThoughTheLastIsNotSettled`, `TestAnAdmissionThatALaggingRecordLetsThroughBeginsNoLesson` and `TestAnAdmissionToALessonThatGoesOnNeedsNoWriteOfItsOwner` in `internal/store/room`.
