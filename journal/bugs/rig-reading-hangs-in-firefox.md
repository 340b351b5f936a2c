# A browser test hung for three minutes after a failover in Firefox

**State:** fixed, in the tests' rig.

**Found by:** the project's browser tests, held to two cores.

**How it showed:** in one of two runs, "Firefox and Chromium play each other on a lossy link, also after a failover" ended with `script.callFunction timed out`.

**Cause:** Firefox never settles a `getStats` that `close` overtakes, which a page of three lines confirmed. The SDK [allows for that](stats-hang.md), and the rig did not. After a failover the SDK closes the dead relay's connection, and on busy cores a reading lasts long enough to meet that. The failed run's stack did not name the call, so that it was this one is inferred.

**Fix:** the rig's readings end when their connection closes, and then have nothing for it. The page's own `getStats` is left as it is. `moves.test.js` and `delay.test.js` had the same mistake, and now share the rig's reading.

**Test:** that test now also closes a connection during a reading. It hangs without the fix.

**Cost:** none.

**What failed:** nothing.
