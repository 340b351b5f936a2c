# On cores with no idle time, a newcomer's voice can be missing for a minute

**State:** open in the product. The test that met it by chance now avoids it.

**Found by:** the project's browser tests, held to two cores.

**How it showed:** the first test of `web/test/repair.test.js` took 88 to 147 s there, and now and then gave up after 60 s of waiting for the third tab's voice.

**Cause:** three tabs with busy cameras, three nodes and the link emulator leave two cores no idle time, and a page then takes about a second for each event. In a trace with a busy loop added, the newcomer's first connection missed the SDK's 2 s and was replaced. A listener's socket was then closed from the relay's end before it had answered the offer with the newcomer's tracks, the SDK gave up its next socket before the welcome, and the offer began again. The voice came half a minute after the join. Each of those limits is there to find a dead path, and a page this slow looks like one.

**Fix:** none in the product. The test is about repair and the estimate, so on fewer than four cores its tabs now join with their cameras off, and switch them on once all hear each other. Its load from then on, its assertions and its limits are the same. On more cores it is unchanged. On two cores it takes 23 to 56 s, and took up to 103 s while the rest of the machine was overloaded.

**Test:** none plays the slow join. To see it, have that test join with `classOf`, under `taskset` with two cores.

**Cost:** on a small machine that test no longer joins with a camera on. `failover.test.js` does, on a worse link, with two tabs.

**What failed:** loading all three pages before any joined: the last tab still took 54 s to play. The new order still leaves two cores no idle time. With 250 threads waiting for the machine's other 30 cores, one run had waited 50 s for large frames when it was cut off, and one that shared its two cores with the test of eight tabs never joined.
