# A hidden tab with no device came back late from an outage

**State:** fixed

**Found by:** A model-run outside test of an earlier release in browsers.

**How it showed:** It was back only after 28 s. In our own test it had not dialled 15 s after its network returned.

**Cause:** Once the SDK has closed its connections, nothing exempts such a tab from Chromium's intensive throttling, and a repeating timer fires once a minute.

**Fix:** In a hidden tab the SDK sets its timer afresh from a message at each tick (`web/sdk/ticker.js`), so it never counts as repeating, and fires once a second.

**Test:** `web/test/failover.test.js`: "a hidden tab with no device".

**Cost:** None.

**What failed:** The first two versions of the test passed without the fix. The emulated link holds a dial until the outage ends, and that socket's events then drive the SDK with no timer. A real machine with no network fails each dial at once.
