# A recorder outlasted its lesson

**State:** fixed

**Found by:** two testers (models), on f56a07b1.

**How it showed:**

- An assistant or an observer stayed after the class had left. No `recording.ready` came, the parent's link stayed `preparing`, and a lesson of 6 s was recorded for 141 s.
- After a rolling restart, that recorder stored the next child's name and first frames in the earlier lesson, where their erasure did not look.
- While the store had no quorum, a class was away for 20 s and went on. That was later stored as two lessons. The second one's erasure left 12 s of it in the first one's folder.

**Cause:** a relay sent a recorder away only when the record showed the next lesson. The recorder itself left only an empty room.

**Fix:** the owner ends a recorder's session as soon as its lesson is over, and lets none in after that. It needs no store to know: `lessonAfter` applies `Observe` to a copy of the record, so it finds what the store will. It looks every 40 ms in the last 2 s before a lesson lapses.

**Tests:** `TestARecordersSessionEndsWithItsLesson` and `TestARecorderLeavesALessonThatLapsesWithoutTheStore` in `internal/control/lesson`.

**Cost:** a lesson that begins while the store has no quorum is recorded only from the quorum's return. Before, it was recorded in the wrong lesson if a recorder had stayed. A recorded room costs its owner one `Observe` in memory every 2 s.

**What was not chosen:** a timer of 15 s in the recorder or the relay. That would be a second definition of a lesson's end, and it would disagree with the store's about failed joins, the waiting room and a lesson of 200 visits. Erasing by segment would keep the outage's recording, but the first lesson's export would show the second's child.
