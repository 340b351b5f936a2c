# A new token switched a React page's devices on or off

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** a camera that was switched off or locked while its blur loaded went on in the next room. A student who had joined muted and then unmuted was muted again. A page's own push-to-talk track gave way to the bare microphone.

**Cause:** `useDevice` kept its own copy of the wish, which it guessed from changes of `sending`. `inherit` dropped a microphone's own track.

**Fix:** the next stay takes the wish, its date and its source from the device's record. No device opens in place of the page's track. See [the design](../one-wish-for-each-device.md).

**Cost:** if the page's sound had replaced the SDK's open microphone, the next stay is muted with `microphone_missing`, until the page gives that track again or stops it. A device that failed to open is not tried again at a new token.

**Test:** `web/test/wishes.test.js`.
