# A student who joined while the recorder was paused was listed as absent

**State.** Fixed.

**Found by.** A model tester, at 7312fad7, on real processes: [its report](../testers-of-7312fad7-operator.md).

**How it showed.** The only recorder was paused for 11 s, in which a student joined and spoke for 10 s. The manifest gave that gap the cause `absent`, so the recording passed for nearly whole.

**Cause.** A gap's cause was read from the roster before the pause was considered. A paused recorder's roster is stale. Someone who unmuted in the pause was `muted` in the same way.

**Fix.** A pause comes before the roster, as a lost connection does.

**Test.** `TestAPausedRecorderCannotSayThatAnyoneWasAbsentOrMuted`.

**Cost.** Someone who really was absent or muted through a pause has that time listed as lost. The recorder cannot know.
