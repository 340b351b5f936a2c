# A tutor's reload dropped a message between students, and its send succeeded

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** under `needs_tutor`, a message waited for a student in an outage of 3 s, and the tutor reloaded. It never came, in 4 rooms of 4.

**Cause:** what waited was dropped as soon as the students were kept apart, as if it had been sent then.

**Fix:** such messages are taken back from the link and held. If no tutor is back within 15 s of the send, they are `undelivered`.

**Test:** The cases with a tutor who reloads or leaves of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`.

**Cost:** such a send can take 15 s to fail.

**What failed:** the first fix still lost the message if the room moved while the tutor was away. Its audience is now noted when the tutor goes.
