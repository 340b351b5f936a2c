# An erasure cost a running recording up to a minute of later video

**State:** fixed.

**Found by:** a model-run outside test of recordings, and a model tester for the outage.

**How it showed:** after `erase` in mid-lesson, the next 40 s had no picture. The same happened if the recorder could not reach the bucket at the time.

**Cause:** the erasure took the last keyframe, and a recorder asks for one only each minute. It took the notes with the names too.

**Fix:** a session that learns of an erasure asks for keyframes and notes its roster again. It goes on doing so for a minute, since the command may still be removing files. It does the same while it cannot look for one: every 4 s for a camera, and every 10 s for a screen.

**Test:** `TestAnErasureInAnOutageCostsOnlySecondsOfWhatFollows` and `TestRecordingsMatchAModelThroughFaults` in `internal/egress/recording`.

**Cost:** the class gets those keyframes too, for as long as the archive cannot be read. An erasure in an outage still costs the video up to the next of them.

**What failed:** a first plan began a new folder and voided the old one, which loses the whole outage.
