# A backup failed on a slow link

**State:** fixed.

**Found by:** a model-run outside test of ce391a4.

**How it showed:** a page of 5,000 rooms that took over 12 s to arrive ended the command, each time.

**Cause:** the API's client gave every call 12 s in all.

**Fix:** a read ends only when nothing has arrived for 12 s. A change keeps its fixed deadline, which the node must know.

**Test:** `TestABackupGoesOnWhileItsAnswerArrives` in `internal/control/api`.

**Cost:** none. A backup of several pages must still end before the store drops its instant, after 3 to 9 minutes, and each 500 rooms of a restore must be sent in 12 s.

**What failed:** nothing.
