# Behind one address, a paused node held up the dials to all others

**State.** Fixed, for a page whose policy lets it fetch from the relays.

**Found by.** A model-run outside test of the clients.

**How it showed.** Three nodes were behind one nginx, under a host name each. With the link's first node paused, each join took 5.5 to 6 s, in Chromium and Firefox.

**Cause.** A browser lets one WebSocket to an address connect at a time (RFC 6455, 4.1). The dials to the other nodes waited until the SDK gave up the first.

**Fix.** When a WebSocket has waited 250 ms behind another, the SDK fetches from both nodes (`web/sdk/dialler.js`). If only the later one answers, the earlier WebSocket is closed, and opened again once its node answers. The same joins then took 1.3 to 2.0 s.

**Test.** `web/test/dialler.test.js`, in Chromium and Firefox.

**Cost.** A `HEAD` request to each node while two dials are slow at once. On a lossy link, a dial that was only stalled may start again.

**What failed.** Nothing that was built. A page cannot see which nodes share an address, and closing every slow dial would starve a slow link. A relay that answers requests and makes dials wait, as in a rush, still holds up the others at its address.
