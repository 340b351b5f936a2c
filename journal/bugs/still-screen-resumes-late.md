# A still screen's first frame after a failover was never shown

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** Chromium decoded the new relay's keyframe, and showed the slide only when the sender repeated it, 1.1 to 2.4 s later. At 15% loss that was 11 of 14 failovers, and 5 took over 3 s.

**Cause:** An element keeps its picture until the new track unmutes. The frame is through the track by then, and Chromium keeps none for an element that comes late.

**Fix:** A screen that follows another picture is read by a `Repeater` from the start. The element changes to the repeater's track at the first frame, which is offered again until the element has it.

**Test:** `web/test/elements.test.js`: "a still screen".

**Cost:** In Chromium, that screen's frames pass through the page's thread.

**What failed:** Attaching the track at once was not built: the tile would be empty from the fault to the keyframe, and the last picture must stay.
