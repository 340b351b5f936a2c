# A reload during a short stop of all nodes splits the lesson

**State:** fixed.

**Found by:** [a model tester](../last-check-of-0.7.md), on 71988638, and another on release 0.7, with a stop of 3.7 s and also on a lone node.

**How it shows:** all three nodes are killed and are ready again 8 s later. A tutor and a student stay on their pages, and another student reloads meanwhile.
Four of six such lessons got two bills and two IDs. The student who stayed had two visits, with the mark `estimated`, and was billed 15 or 16 s of 24. With no reload, each of six lessons had one bill and one visit.
The manual says that a gap of up to 15 s does not end a visit. No time was billed twice, and what is left out is the stop itself.

**Cause:** `EndStoppedLesson` took any restart for [a return to a snapshot](snapshot-reuses-bill-id.md) if the first client to join was a new one, and ended the lesson.

**Fix:** it is deleted. A return shows in the heartbeats on the relays' disks, and `Suspend` then takes the lesson out. A stop of over 15 s ends a lesson like any other silence.

**What failed:** on paper, sparing only a lesson whose first client back has a visit in it. A student who comes late would still split it.

**Cost:** if the store returns to a snapshot within 15 s of that snapshot's last packet, and no starting node's disk shows it, a newcomer now continues the old lesson. On a node with no disk, [their time makes a further bill](../rollbacks.md#a-node-with-no-disk).

**Tests:** `TestAStopEndsALessonOnlyByItsLength` in `internal/store/room`, `TestAShortStopKeepsALessonAndALongOneIsNotBilled` in `internal/control/bills`, and `TestADiskShowsUntilWhenItsLessonRanAndAQuickRestartKeepsIt` in `internal/node`. Each replaces a test that demanded the split.
