# `getStats` never settled in a failover

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** In Firefox, a page that asked in a loop stopped for good at a failover (3 of 3).

**Cause:** A closed PeerConnection never settles the promises that it has given.

**Fix:** The SDK settles them with `undefined` when it closes the connection.

**Test:** `web/test/relays.test.js`: "a request for statistics".

**Cost:** None.

**What failed:** Nothing.
