# A recorder that could not join kept its lessons from a sound one

**State:** fixed.

**Found by:** a model-run outside test of recordings.

**How it showed:** with one recorder's UDP dropped, lessons lacked up to 28 of 45 s beside an idle recorder.

**Cause:** a claim lapsed just before the same recorder's eighth poll, so it got the lesson again.

**Fix:** a relay remembers the last four recorders that were given a lesson. They stand back by half a second each, the latest longest.

**Test:** `TestALessonGoesRoundUntilARecorderCanJoin` in `internal/control/recorders`.

**Cost:** a lone recorder that has left a lesson gets it back half a second later.

**What failed:** counting a recorder only once it is connected was dropped unrun. Two recorders that each need over 2 s to connect would replace each other for ever.
