# A Chromium member's connection showed no video and sent no sound

**State:** fixed

**Found by:** A model-run outside test of the clients.

**How it showed:** After a join or a failover the state was `connected` and packets arrived, but no frame came out and the microphone sent nothing, until the connection was replaced. It took about 2 of 150 rejoins on loaded cores, and 6 of 31 in a page with long tasks.

**Cause:** The worker kept no reference to a new transformer. A garbage collection before the page's thread had wired it up took it. That Chromium holds it weakly until then is inferred, not read.

**Fix:** The worker keeps every transformer until its frames end, or until the page says that its receiver has been collected. Firefox's stripper of RED runs the same code. The SDK's other pipes (`cover.js`, `still.js`, `upright.js`) were read for the same mistake: they keep their generators, and leave their processors to the streams that they read.

**Test:** `web/test/worker.test.js` collects in the worker while the page is busy. Without the fix neither sound nor video passes.

**Cost:** In Chromium, the microphone's idle transformer of each past connection stays until the page closes.

**What failed:** Letting go when the pipe ends is not enough: Chromium never ends it, so every receiver's transformer stayed, as its arrival times already did.
