# A student whom the tutor had muted was heard through a shared tab

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** their tile showed them as muted, while their share's sound played.

**Cause:** a screen's sound had only the screen's permission.

**Fix:** the SDK drops that sound if the microphone has been locked at any time since the share was asked for, and says so with `screen_audio_forbidden`. The seeded test found the case of a lock that ends while the picker is open.

**Cost:** a member who may publish a screen and no microphone shares no sound from a browser. [The relay and the Go client followed later](relay-passes-a-muted-members-screen-sound.md).

**Test:** `web/test/wishes.test.js` and `web/test/switches.test.js`.
