# After an outage of minutes, Firefox stayed out for up to a minute more

**State.** Fixed, for a page whose policy and proxies let it fetch from the relays.

**Found by.** A model-run outside test of the clients.

**How it showed.** A student's router answered "host unreachable" for 150 to 200 s. After the link was back, Firefox said "reconnecting" for 31 to 55 s more, and then sent `unreached` against a sound owner.

**Cause.** Firefox delays each WebSocket to a node that has failed, by 1.5 times more after each failure, up to 60 s. The SDK's steady redials wound that up.

**Fix.** After three failures in a row, a dial in Firefox first fetches from that node, and opens its WebSocket only if that succeeds (`web/sdk/dialler.js`). It does so only for a node that has answered such a probe earlier in the stay, so a page that may not fetch goes on dialling. The same lesson was then back 2.1 s after the link.

**Test.** `web/test/dialler.test.js`, in Firefox and in virtual time.

**Cost.** Firefox makes one `HEAD` request to each relay of its room. A dial after three failures takes one request longer.

**What failed.** Nothing that was built. A relay that the room first named during the outage has had no probe, so its delay can still grow. So can that of a node which answers probes and fails WebSockets.
