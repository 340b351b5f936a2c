# A listener with a stalled socket missed an unmute on a quick machine

**State:** fixed

**Found by:** The project's browser tests, in a full run on 32 cores.

**How it showed:** "a listener whose socket is stalled hears an unmute" failed: the sound came only with a new socket, after 5 s. It passed on 3 cores.

**Cause:** Sound outdated a mute only if two looks in a row each found a new packet. The SDK looks at each tick, and again when that tick's statistics come. On a quick machine no packet comes between the two.

**Fix:** Two looks within 2.5 s count, whatever lies between them.

**Test:** `web/test/logic.test.js`: "a run of sound outdates a mute".

**Cost:** None.

**What failed:** Nothing.
