# The relay passed on the screen's sound of a member whose microphone is locked

**State:** fixed.

**Found by:** a model, while it fixed [the same fault in the browser SDK](muted-student-heard-through-a-tab.md).

**How it showed:** a tutor locked the microphone of a member who shared a screen with sound. If that member was a Go client, or a page with the SDK of release 0.7, the sound went on.

**Cause:** a screen's sound had the screen's permission alone. Only the browser SDK also asked for the microphone's.

**Fix:** `SourceSet.Barred` says what a set of denials bars, and the media core, the roster and the Go client all go by it. The Go client leaves the sound off after the lock, as it does the microphone.

**Cost:** a member who may publish a screen and no microphone has no sound, so a program that plays a film needs both. A client of release 0.7 does not know that it was silenced, so its screen is heard again once the lock is lifted.

**Test:** `TestALockOfTheMicrophoneSilencesAScreen` in `client`, and `TestAnAddedScreensSoundObeysBothLocksAndOnlyItsOwnSwitch` for the relay alone.
