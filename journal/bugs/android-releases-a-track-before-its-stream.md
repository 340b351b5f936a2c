# An Android app should have crashed whenever its camera went off

**State:** fixed.

**Found by:** a model, which read the source of react-native-webrtc 155.

**How it showed:** react-native-webrtc disposes of a released track, and libwebrtc throws when a stream that still has it is released. The SDK released them in that order. A refused screen and a missing camera were also reported as `busy`, with `[object Object]` as the reason. No phone was tried, before or after the fix.

**Cause:** a device was released before its change was told to the preview. The stand-in had no `release`, and gave a browser's errors.

**Fix:** a track is stopped at once, and released after the change has been told and before the next device opens. The reason of an error is read from its message too. The stand-in now fails in both ways.

**Cost:** none.

**Test:** `web/test/wishes.test.js` and `web/test/switches.test.js`.
