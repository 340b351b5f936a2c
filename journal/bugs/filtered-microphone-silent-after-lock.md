# A filtered microphone was silent after a tutor's mute

**State.** Fixed.

**Found by.** A model tester.

**How it showed.** A page sent its microphone through Web Audio. After a mute and its lifting, the student unmuted with no error, and sent silence.

**Cause.** The SDK closed the microphone under the page's track, and the unmute sent that track again. By reading, unplugging did the same.

**Fix.** The microphone stays open under such a track, as in the member's own mute. Once it is unplugged, an unmute opens a microphone.

**Test.** `web/test/forbidden.test.js`.

**Cost.** The browser's microphone indicator stays on for such a page while it is muted.

**What failed.** Nothing.
