# A cover with no capture times steps back if its offset is wrong

**State:** fixed.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** with an offset between a camera's encodings that is a quarter of a second out, a cover showed an earlier picture after a later one. Firefox did so when it was told an offset that was 600 ms out.

**Cause:** Chromium orders the frames by their capture times. [Firefox gets none](../frame-order.md), and went by the offset that the relay tells it, which nothing checked. How often that is wrong has not been counted.

**Fix:** with no capture times, a frame of the other encoding must also be later by when it would have arrived without a queue. That is by the quickest transit of the last 3 s. Arrivals can only hold a frame back, so a right offset still never steps back. A step now needs a wrong offset, and a queue in one encoding that errs the same way.

**Cost:** without capture times, a change of encoding can stand still for as much longer as the two measures disagree. Frozen time in Firefox was not measured again.

**Test:** "if the offset is far out" in `web/test/merge.test.js`, with errors of 50 ms to 1 s either way. "nor does Firefox's" in `web/test/cover.test.js` reads what the element plays.

**What failed:**

- The pacing's memory of 15 transits is filled by the rush after a stall, and its last frames then passed for new.
- Making a small frame wait for the later of both measures froze the picture for 340 ms when the large encoding ended behind a queue. It now waits so only while large frames come and are behind.
- A worker that has not seen frames arrive dates them by their decoding. The sound's buffer is taken off that.
