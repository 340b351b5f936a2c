# A standby that restarted in a store outage split a running visit

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** a student came back during a store outage, and both standbys restarted. If the owner was the last to reach the store, the visit was billed as two, with a false `member.left` and `member.joined` between them. The sum was right. 8d1ad12d billed one visit. Each was run once.

**Cause:** [standbys now save what they hear](absence-in-an-outage-is-billed.md). One stored that as a finished visit, before the owner could store that it went on.

**Fix:** what a standby has saved waits 15 s from the store's return.

**Test:** `TestWhatAStandbyHasSavedWaitsForTheOwnersWord` in `internal/control/bills`.

**Cost:** a visit that only a standby has is billed 15 s later, and so more often in a `lesson.ended` of its own.

**What failed:** on paper, waiting only while another relay owns the room. The standby itself had just got it.
