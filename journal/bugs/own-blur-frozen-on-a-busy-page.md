# A page's own blur can come back frozen on a machine with no idle CPU

**State:** fixed. `setEffect` does not depend on this check.

**Found by:** a model tester, in one run on four swamped cores. The same script was right once they were free.

**How it showed:** a canvas that was drawn from `lesson.devices.camera` was passed to `setCamera`. After a mute, `true` resolved, and the picture changed in 1 of 20 looks.

**Cause:** `web/sdk/devices/mask.js` judged by the clock: the picture must have moved in the last second before the camera closed, and not from half a second after. Blocking the page for 1.2 s before the mute showed it in the first run. The tester's own run was not traced.

**Fix:** it counts looks, which a stalled page does not take. A picture that has moved is a still only after 15 looks with no change. After the camera closes it must change four times, since its last frames and black may come late.

**Test:** `web/test/effects.test.js` stalls the page before the mute, and after it with a late frame.

**Cost:** an unmute just after a mute waits 0.8 s for a blur that lives on, where it waited 0.6 s. A page's slide that changed in the 3 s before a mute is refused, where that was 1 s.
