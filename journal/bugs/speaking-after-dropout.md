# Someone who dropped out in mid-word stayed speaking

**State:** fixed

**Found by:** A model-run outside test of an earlier release in browsers.

**How it showed:** A student's machine stopped, and `speaking` stayed true.

**Cause:** A receiver lists its last packet's level for 10 s, and the SDK did not look at whether the packet was new.

**Fix:** Only a packet with another timestamp counts (`web/sdk/voice.js`).

**Test:** `web/test/logic.test.js`: "in mid-word".

**Cost:** None.

**What failed:** Nothing.
