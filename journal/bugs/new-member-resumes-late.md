# Media between a direct client and a new member may resume late

**State:** ended, since [direct sessions with a standby are gone](../old-programs.md#presets-and-direct-sessions-with-a-standby).

**Found by:** a model that read the manual.

**How it showed:** [the audit](../../tools/audit/README.md) does not time these feeds, since after a fault they may take seconds more than the 3 s.

**Cause:** by reading, and not by a trace. A direct client has no control channel. Each relay must offer it a new member over TCP, and get the answer, before it forwards that member. On a lossy link, a fault can come while the standby's offer is in back-off.

**Fix:** none within that client's rules. Closing a stalled socket, as relays do for other clients, would end a direct session and its media. Promise 5 assumes standby connections, which do not have this wait.

**Test:** the audit now times the feeds of every member who is added.
