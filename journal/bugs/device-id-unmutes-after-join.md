# Picking a device switched it on after a failed start

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** A page started with a saved device that had gone, and joined without waiting. A later pick of another device went live at once (3 of 3).

**Cause:** The failed call put the device back to "never set", after the join had ended that state.

**Fix:** "Never set" is a flag of its own in `web/sdk/devices.js`, which nothing sets again.

**Test:** `web/test/devices.test.js`: "failed to open after the join".

**Cost:** None.

**What failed:** Nothing.
