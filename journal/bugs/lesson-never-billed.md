# A lesson that lost its relays was never billed

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** the nodes were restarted, or forgotten, 3 s after a lesson. No `lesson.ended` came until the room next changed. After a clean stop of seven nodes, a model tester found 7 and 5 of 14 lessons unbilled, probably for the same cause. After the fix, one run of that billed all 14.

**To repeat it:** Run three store members and four further relays, with `webhook-url`. Send SIGTERM to all during 14 lessons, let the people leave, and start the nodes again.

**Cause:** only an owner ended visits, and the room had none.

**Fix:** the sweep of rooms ends the lesson of a room that has no owner. If all of a room's relays are dead, it stores when it found that, which bounds the estimate, and ends the lesson 15 minutes later.

**Test:** `TestAStrandedLessonEndsWhereItsBookDoes` in `internal/store/room`.

**Cost:** one or two writes for each such lesson.

**What failed:** my first plan ended the lesson as soon as its relays seemed dead. Relays that are only cut off may still carry it, and it would have had two bills.
