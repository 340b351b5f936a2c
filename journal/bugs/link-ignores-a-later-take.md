# A link was ready while a take of its lesson waited in a spool, and another died of other rooms' erasures

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** The first link had 5 s of 32, or said `none`. The second answered 404 after 10,050 erasures elsewhere.

**Cause.** The node waited only for a take that began with the lesson. And it took any dropped job for one of this lesson.

**Fix.** It waits for each take from the lesson's start to the next's, and only for the jobs that the archive still owes. The recorder finds a dropped job in the archive's notes.

**Test.** `TestALinkWaitsForEachTakeOfItsLessonAndForNoOther` and `TestALinkOutlastsTheErasuresOfOtherRooms`.

**Cost.** One read of the room's visits while a take is held. In a deleted room, a link waits for later lessons' takes too.
