# Tiles turned black in a failover

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** In Chromium every tile was black for 140 to 350 ms of each failover, and for 2.7 s of a fall back to TURN.

**Cause:** Chromium gives an element a black frame when its track ends, and closing a connection or a cover ends the track.

**Fix:** Just before the SDK ends a track, each element that plays it is paused. Chromium then keeps the picture.

**Test:** `web/test/elements.test.js`: "the last picture stays".

**Cost:** None.

**What failed:** Taking the track out of the element's stream. The tile was never black, so the outside test passed, but the element had no size and no picture that a page could read, for 2.5 s of a fall back to TURN.
