# A member who connected again was left out of the recording

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** after an outage of 6 s or a switch to TURN, the recorder got nothing of that member until the roster next changed. No alert fired. That was 3 rooms of 3, and none in version 0.5.

**Cause:** a new connection now keeps its client's state. The recorder's access was worked out before that session was in the lesson, and the client's repeat of its state changed nothing.

**Fix:** it is worked out afterwards.

**Test:** `TestTheRecorderGetsAMemberWhoConnectsAgain` in `internal/control/lesson`.

**Cost:** none.

**What failed:** nothing.
