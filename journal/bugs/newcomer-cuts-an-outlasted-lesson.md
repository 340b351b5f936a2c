# A lesson that had outlasted a store outage was billed too short when its relays died

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** the store's three nodes restarted while a lesson ran on three other relays. Later those all died, and the tutor came back on a new page.
A visit of 78 s was billed as 12 s, where 8d1ad12d billed 81 s. Once [owners stored such lessons again](standby-bills-lost-quorum.md), the visits ended at that write instead, in two runs of two. By reading they could lack 15 minutes, or two hours without `webhook-url`.

**Cause:** a newcomer [ends a lesson from before a stop](snapshot-reuses-bill-id.md) as of that stop. Only a join since then spared the lesson, however long it had run on.
By reading there was a second cause. An outage of just under 15 s makes a stop, since pulses are missed at both of its ends. The owner saw no long outage, and so did not store the lesson again. No run hit that window.

**Fix:** a stored visit that was heard since the stop spares the lesson too. An owner learns of each stop from its pulse, and stores the lessons that have outlasted it.

**Test:** `TestAStopEndsALessonOnlyByItsLength` in `internal/store/room`. [Books](../books.md) have since replaced that fix, and a newcomer [ends no lesson](reload-in-a-short-stop-splits-a-lesson.md).

**Cost:** none beyond the write after an outage.

**What failed:** on paper, sparing any lesson that was stored since the stop. A restarted owner stores its estimate of a snapshot's lesson too.
