# An unmute never took effect while no socket reached the owner

**State:** fixed, for a client that has its socket with the first standby.

**Found by:** A model-run outside test of the clients.

**How it showed:** A muted student's way to the owner's HTTP port was closed, while her media flowed. She unmuted, her SDK said `connected`, and the tutor got 0 of 1,218 packets in 25 s.

**Cause:** Since [the relay drops what is off](relay-forwards-what-is-off.md), an unmute needs its `state`, and the owner took that only from its own socket.

**Fix:** A standby that has had another state than the owner's for a second asks the owner to fetch it. The owner takes it if it arrived after its own, and closes its socket if it has one: should the standby's word be the stale one, the client's next socket sets it right.

**Test:** `TestAStateThatReachesOnlyTheStandbyIsPassedToTheOwner` in `internal/control/signal`.

**Cost:** Such an unmute takes about a second. If the standby's socket stalls between a late word and the next, the owner goes by the late one until the client has dialled again.

**What failed:** Nothing.
