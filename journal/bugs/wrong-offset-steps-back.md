# A cover with no capture times steps back if its offset is wrong

**State:** open. It has been shown only in virtual time.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** with an offset between a camera's encodings that is a quarter of a second out, a cover shows an earlier picture after a later one.

**Cause:** Chromium orders the frames by their capture times. [Firefox gets none](../frame-order.md), and goes by the offset that the relay tells it, which nothing checks. How often that is wrong has not been counted.

**Fix:** none. Checking it against arrivals was the earlier design, and stepped back behind queues.

**Test:** `web/test/merge.test.js`: "if the offset is far out", expected to fail.
