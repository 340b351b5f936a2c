# A return to a snapshot that came with an upgrade or a rollback billed wrongly

**State:** fixed before it was released.

**Found by:** a model tester, on real processes, in 3 of 4 runs each way.

**How it showed:** all nodes stopped, the store returned to a snapshot, and they started with the other release. After an upgrade, a lesson was billed again under a new ID: 37 s for 22. After a rollback, the running lesson went under the ID of the one before, and the receiver dropped it.

**Cause:** release 0.7 notes no store beside its heartbeat, so a new node took that for a rebuilt store's. Each release also lacked the field in which the other's book names its lesson.

**Fix:** a heartbeat with no store counts if the store knows its relay. A book has release 0.7's `lesson` and `checked` again, and the recovery bills that lesson under its own ID.

**Cost:** no write, and two numbers in each entry of a book.

**Test:** `TestBooksShowALessonOfLostHistoryToEitherRelease` in `internal/control/bills`.
