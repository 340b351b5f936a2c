# A tab's sound was left out before cluster version 4

**State:** fixed. A model [found it](../testers-of-the-paper-and-the-test-call.md).

**How it showed:** a screen that was shared with its sound was seen and not heard, and nobody was told.

**Cause:** the relay adds no m-line for `screen_audio` before version 4, and said nothing of that.

**Fix:** the roster's `cannot_add` names it. The screen goes on without its sound, and `deviceerror` has `screen_audio_unavailable`. The classroom says so until the share ends.

**What failed:** the first fix listed what may be added, and took silence for a refusal. That covered a relay of 0.6 too, but a relay of 0.7 is as silent and does carry the sound, so an upgrade from it would have dropped every shared sound.
So a page on a relay that still runs 0.6 is told nothing, as in 0.7. That lasts until the relay's turn in the upgrade.

**Tests:** `TestAMemberIsToldWhichSourcesCannotBeAddedAndOfARaise` and `web/test/uncarried-sound.test.js`.
