# A first change to the large encoding can step back behind a standing queue

**State:** open

**Found by:** Reading the [rule for the order of frames](../frame-order.md). In a browser, only the case of a starved sender has shown.

**How it showed:** In virtual time, the picture goes back by as long as the large frames wait in a queue that the small ones skip.

**Cause:** The viewer has had only the small encoding, and the relay has told no offset, since the two were never sent together for a second. The transits are then the only witness, and a queue that neither grows nor shrinks looks like part of the way. An encoder that is short of CPU is probably such a queue too, and one that also misleads the relay's offset.

**Fix:** None. The publisher could tell the exact offset from its own encoded frames, before anyone needs it.

**Test:** `web/test/merge.test.js`: "behind a standing queue", expected to fail.

**Cost:** None.

**What failed:** Nothing was tried.
