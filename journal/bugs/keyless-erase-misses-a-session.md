# An erasure with no keys missed a later session of the same lesson

**State:** fixed.

**Found by:** a model tester.

**How it showed:** the recorder had been restarted while the bucket was away. Its second session arrived after `recordings erase`, with the child.

**Cause:** the command noted only the sessions whose folders it saw.

**Fix:** it also notes the last lesson that it saw, and its own time. That voids each session of those lessons that began earlier. `recordings erase --again` widens the notes of version 0.7 in the same way.

**Test:** `TestClearingTheArchiveAloneBindsEachSpooledSessionOfTheLessonsThatItSaw`, `TestASessionGoesOnAfterAClearingByAClockThatIsAhead` and `TestASweepRemovesWhatTheNotesCoverAndNothingElse` in `internal/egress/recording`.

**Cost:** one more empty note. Within those lessons it trusts the command's clock against the recorders'. A recorder of version 0.7 ignores the note.
