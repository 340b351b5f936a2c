# A reload during a short stop of all nodes splits the lesson

**State:** open.

**Found by:** [a model tester](../last-check-of-0.7.md), on 71988638.

**How it shows:** all three nodes are killed and are ready again 8 s later. A tutor and a student stay on their pages, and another student reloads meanwhile.
Four of six such lessons got two bills and two IDs. The student who stayed had two visits, with the mark `estimated`, and was billed 15 or 16 s of 24. With no reload, each of six lessons had one bill and one visit.
The manual says that a gap of up to 15 s does not end a visit. No time was billed twice, and what is left out is the stop itself.

**Cause:** not traced in the code. In a round's record, the reloaded page came back first. Its join ended the open visits and began a new lesson, under a second before the others returned.

**Way out:** after a restart, let a join leave the others' visits open for the rest of their 15 s. That was not built.

**Test:** none shows it.
