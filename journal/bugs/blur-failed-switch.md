# A camera that could not be opened killed the blurred picture

**State:** fixed

**Found by:** A model-run outside test of the clients.

**How it showed:** Under a blur, a switch to a missing camera rejected, and the others then saw black with `videoMuted` false. An unplug under a canvas blur gave no `deviceerror` either.

**Cause:** The SDK closed the old camera before it tried the other, and a page's track cannot be made again from a reopened one. Only the page's track was watched for its end.

**Fix:** Under a page's track, the old device stays open until the other has opened. On a touch screen, where two cameras may not open at once, a busy camera is tried again with the old one closed. Whenever the device under the page's track is lost, it goes off with a `deviceerror`.

**Test:** `web/test/devices.test.js`: "that cannot be opened leaves the page's track", "unplugged under the page's track" and "a phone switches cameras". No real phone was tried.

**Cost:** On a touch screen, a switch under a blur to a camera that another program holds leaves the camera off, with the error. An unrelated canvas also goes off if the camera that was left open under it is unplugged; `true` sends it again.

**What failed:** Nothing.
