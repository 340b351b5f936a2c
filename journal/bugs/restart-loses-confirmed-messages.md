# After a restart, students' messages were confirmed and never arrived

**State:** fixed

**Found by:** A model-run outside test of permissions and messages.

**How it showed:** In rooms with `needs_tutor`, 120 to 296 of 720 messages were lost when all nodes restarted. Nobody had left.

**Cause:** An owner with no list from the last counted no tutor as present. A student who came back before the tutor posted their queue, and it skipped the other students.

**Fix:** For 15 s a new owner expects the tutors' stored clients, and holds messages between students. They go on if one of those clients connects. Otherwise they count as sent without a tutor. Media is withheld as before.

**Test:** `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`: the cases "after a restart".

**Cost:** If a tutor's last page ended with no `leave`, students' sends in a lesson's first 15 s on a relay resolve only at their end.

**What failed:** Counting the stored tutor as present was ruled out by reasoning: it would leave students together at the start of the next lesson.
