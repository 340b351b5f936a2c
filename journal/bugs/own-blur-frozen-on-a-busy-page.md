# A page's own blur can come back frozen on a machine with no idle CPU

**State:** open. `setEffect` does not depend on this check.

**Found by:** a model tester, in one run on four swamped cores. The same script was right once they were free.

**How it showed:** a canvas that was drawn from `lesson.devices.camera` was passed to `setCamera`. After a mute, `true` resolved, and the picture changed in 1 of 20 looks.

**Cause:** not traced. `web/sdk/devices/mask.js` judges by the clock: the picture must have moved in the last second before the camera closed, and not from half a second after. A starved page can miss either.

**Test:** none for a starved page. `web/test/effects.test.js` has the usual case.
