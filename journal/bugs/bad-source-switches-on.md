# A wrong argument switched a device on, or looped the join

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** An audio track given to `setCamera` resolved, and the member then lost each connection: nine joins in 15 s. By reading, `undefined` and `0` switched a device on, and `null` left it on.

**Cause:** `Device.set` checked nothing but that a track was live, and a failed `replaceTrack` counts as a failed connection.

**Fix:** What is not a boolean, `null`, an id or a track of the right kind rejects with `_unsupported` and changes nothing. `null` is off, and `""` is the default device's id.

**Test:** `web/test/devices.test.js`: "what is no source".

**Cost:** A program that called `setCamera()` with no argument must pass `true`. The manual never allowed that.

**What failed:** Nothing.
