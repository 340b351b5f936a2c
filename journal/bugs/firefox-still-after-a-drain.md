# Firefox's covered picture stood still after a drain

**State:** fixed, as far as we can tell

**Seen once,** in six runs of `web/test/cover.test.js` on four cores of a busy machine. Firefox was on a lossy link with a cover, and its room was drained to a warm standby. For the next 60 s
its tile presented no frame. The run kept no state, so we do not know whether frames arrived.

**Not reproduced** in about 55 more runs of that subtest, with over 120 drains, each set to print the elements, the receivers' counts and the transport if it stuck.

**Cause:** Reading found a loop that gives this symptom, though nothing proves that this run met it. With nothing of the new connection on screen, the SDK chose whichever encoding had had a frame last,
and [withdrew](../withdrawn-pictures.md) the other's picture. A withdrawn receiver needs a new frame and its buffer's length before it may be shown. If a busy sender's large encoding has three frames a second, the choice changes sooner than that.
Once both were withdrawn, neither was ever shown.

**Fix:** An unplayed encoding is withdrawn only while an element shows the other. A cover that shows nothing is also given up after 3 s.

**Test:** `web/test/adapt.test.js`, "an empty element gets a picture". Without the fix it got none in a virtual minute.

**What failed:** The test's own worker kept no reference to its transformers, which [Chromium may collect](transform-collected.md). Forcing that left Firefox on a moving small picture, so it was not this fault. It is mended all the same.
