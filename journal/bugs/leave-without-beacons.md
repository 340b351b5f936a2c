# `leave()` threw, and kept the devices, in a browser without beacons

**State.** Fixed.

**Found by.** A model-run outside test of the clients.

**How it showed.** In Firefox with `beacon.enabled=false`, `leave()` with no open socket threw. The camera and the microphone stayed open.

**Cause.** The SDK called `navigator.sendBeacon`, which that setting removes.

**Fix.** It posts the leave with `fetch` there.

**Test.** `web/test/sdk.test.js`: "a browser without beacons".

**Cost.** A page that is closing may not get to send that, and the relays then take it for one that vanished.

**What failed.** Nothing.
