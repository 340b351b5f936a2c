# The relay passes on the screen's sound of a member whose microphone is locked

**State:** open.

**Found by:** a model, while it fixed [the same fault in the browser SDK](muted-student-heard-through-a-tab.md).

**How it shows:** a tutor locks the microphone of a member who shares a screen with sound. If that member is a Go client, or a page with the SDK of release 0.7, the sound goes on. A lock of the screen ends it.

**Cause:** `Source.Permission` in `internal/track` gives a screen's sound the screen's permission alone, and the relay and the Go client go by that. Only the browser SDK also asks for the microphone's.

**What a fix needs:** that sound must need both permissions in the media core, the roster and the Go client, and stay off after the lock is lifted. Release 0.7 documents that `screen` covers it, so a program that plays a film with no microphone would go silent, and needs an upgrade step.

**Test:** `TestALockOfTheMicrophoneSilencesAScreen` in `client`, which is expected to fail.
