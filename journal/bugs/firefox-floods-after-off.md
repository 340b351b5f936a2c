# Firefox flooded its uplink when its camera came on again

**State:** fixed

**Found by:** the project itself, while tracing the same flood on [a kept connection](moves-in-a-row.md).

**How it showed:** after 3 s with its camera off, Firefox sent 4 to 8.5 Mbit/s for 2 to 3 s, against a limit of 1.5.

**Cause:** Firefox repeats a still or disabled track once a second, as it did [the blank one](firefox-sends-after-off.md). By the rates, its encoder counts those frames even while it is inactive, and then gives each real frame a second's bits.
An encoding that nobody needed for a while had the blank track too.

**Fix:** an inactive sender keeps its device while that is on. While it is off, the blank track has 30 frames a second.

**Test:** `web/test/flood.test.js` measures the rate after the camera is switched on. Without the fix it was 9.1 Mbit/s, and with it 0.6.

**Cost:** while a video that has been sent is off, Firefox draws a canvas of 160×90 30 times a second, and sends none of it.

**What failed:** nothing. The first guess was that kept connections caused it. A hidden tab, whose canvas may give fewer frames, has not been measured.
