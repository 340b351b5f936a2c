# A tab's sound was left out before cluster version 4

**State:** fixed. A model [found it](../testers-of-the-paper-and-the-test-call.md).

**How it showed:** a screen that was shared with its sound was seen and not heard, and nobody was told.

**Cause:** the relay adds no m-line for `screen_audio` before version 4, and the roster's `unavailable` named only a document.

**Fix and tests:** as for [a paper on a relay of 0.6](paper-on-an-older-relay.md). The screen goes on without its sound, and `deviceerror` has `screen_audio_unavailable`. The classroom says so until the share ends.
