# At 15% loss, large or many messages take over 600 ms

**State:** open

**Found by:** A model, in measuring.

**How it showed:** On `mobile15`, the p99 was 0.7 to 1.4 s at 60 messages of 200 bytes a second, and 1.3 to 2.2 s for one of 16 KiB a second. None was lost.

**Cause:** Bursts of loss, and the browser's SCTP holding frames back. [The design's journal](../messages.md#what-makes-the-tail) has the traces.

**Fix:** None yet. That page ends with two things to try.

**Test:** `web/test/messages.test.js`: "large messages cross a lossy link", which may fail.

**Cost:** None.

**What failed:** Shorter gathering and a higher ceiling helped only small messages.
