# A tutor was shown the recorder's roster

**State:** fixed

**Found by:** A model-run outside test of permissions and messages.

**How it showed:** In a recorded lesson, a student whose client never said `told` lost their tile once the tutor had reloaded.

**Cause:** Unless someone waited, everyone got the roster of the oldest session. After the reload that was the recorder's, which shows such a student's tracks as off.

**Fix:** Each viewer's roster is made for that viewer.

**Test:** `TestNobodyGetsTheRecordersRoster` in `internal/control/lesson`.

**Cost:** Up to 13 rosters are built for a change, in place of one.

**What failed:** Nothing.
