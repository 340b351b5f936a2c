# A join can be announced under the lesson before its own

**State:** open. Its visit, its `member.left` and its bill are right.

**Found by:** the seeded model of bills, in 3 of 1,200 seeds, each with a fault at the room's owner.

**How it shows:** a lesson is over, but its owner has not yet stored that. Someone joins, and their `member.joined` names that lesson. The next write ends it, and starts another with their visit.

**Cause:** a join first has the owner store what it knows, which ends such a lesson. A node that does not yet serve the record's epoch skips that, and `Track` announces the visit at once.

**What is fixed:** if the record itself shows that the lesson is over, as after `end`, the visit waits for its first packet. It stays open if the record still shows the class, and a new role can then be announced wrongly too.

**Way out:** begin no visit at any join that the owner has not observed, and leave it to the first packet. Finishing it with no length, as for [an admission](api-call-begins-a-lesson.md), would list the next student in the last bill. Neither was built.

**Test:** `TestAJoinNamesItsOwnLessonThoughTheRecordLags` in `internal/store/room` is expected to fail. `TestAJoinNamesItsOwnLessonThoughTheLastIsNotSettled` guards the rest.
