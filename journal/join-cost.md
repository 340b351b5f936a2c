# What a join costs, and what tickets let us delete

## The cost

**Problem.** A rush of joins takes the cores that media needs, and the aim was half of the last release's CPU. A throwaway script on a busy machine had shown 17 to 41% more.

`tools/joincost` now measures it: silent Go clients with the SDK's four tracks join three relays, without TLS, in rooms of the peak's sizes. The cost of being there is taken off.
One profile of 8,945 samples, at 22 joins a second on two cores, divided the relays' time so:

| Share | Where |
| --- | --- |
| 23% | The shards, partly for those who had joined already. Half of it is system calls. |
| 19% | Calls between nodes. The standby's own work is 5 of these, JSON 5, and HTTP/2 most of the rest. |
| 14% | The scheduler |
| 11% | Three DTLS handshakes |
| 7% | Two or three WebSockets |
| 5% | Growing the stacks of new goroutines |
| 5% | Admission and the store's client |

We expected to find calls that tell a standby nothing. A trace showed none for a Go client on a good link: each standby gets the guest, then the answer, and is then asked once whether it is warm.
By the code, a browser's hello and the offset of its small encoding each cost two more.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| A publisher's m-lines are named once, and not at each review of an offer | At most 1.6%, its share of the profile | Yes |
| No calls for a hello or a small offset | Four calls of a browser's join. The tool's clients make neither, so its CPU was not measured. | Yes |
| Mirror calls by `net/rpc` on one kept connection, in place of HTTP/2 | See below | No |

| Relays' ms a join | Last release | Now | With `net/rpc` |
| --- | --- | --- | --- |
| 200 joins at 25 a second, on two cores of a busy machine, in turn | 20.6, 27.0, 30.7 | 24.6, 25.6, 31.0 | 18.9, 23.6, 26.0 |
| 250 joins at 30 a second, side by side on eight cores each | 28.7, 27.7, 30.5 | 29.5, 27.6, 29.9 | 26.6, 25.1, 28.0 |

So a join costs what it did. Our changes are too small to explain the gap to the earlier figure, which had TLS and another method.
At 60 and 120 joins a second, the tool's relays of one shard refused lessons as `full`, in all three versions.

The trial could not notice a cut, and had no fallback for the last release. With both it would be a second transport between nodes, on the path that keeps standbys warm, and the aim would still be far off.

**So the aim is missed.** No part is large. Most are paid three times, once for each relay, so the next step is fewer connections: the second standby's could wait until a rush is over. That was not tried, since it changes what a second fault costs.

## What went

The plan was that tickets and the control channel would replace the WebSocket's machinery. But both were built as [further carriers of the same dial](tickets.md), which kept admission and failover as they were. Less could go.

| Deleted | Replaced by |
| --- | --- |
| The Go client's race of TCP connections, and `rivalEvery` | Tickets |
| Its ping after an unmute, and `pongWithin` | The state travels on the channel too. On a relay of the last release, a stalled socket is now found by its 5 s of silence, or through the standby. |
| Both failover machines' cases for a connection with no id, and both clients' for a route with one `standby` | Nothing: the last release needs neither. |
| Two of three formulas for a room's streams, and asking whether another relay keeps up | |

That is 110 lines of source and two durations. Splitting the SDK's `failover.js` into seven files put about 120 back, as imports and annotations.

| Kept | Why |
| --- | --- |
| Presets, direct sessions, whole offers, the socket watchdogs, and passing a state up from a standby | Clients of the last release's protocol need them, and so does a browser without DTLS 1.3. |
| The standby's socket, and `unsignalled.go` | They are how a room leaves a dead proxy. |
| `reopen`, and offers through the owner | A ticket has no keys for the standbys. |
| `dialler.js` | A socket still needs its WebSocket within 6 s. |
| The aliases in `api/types.go` | Inlining them changed over 80 files, and saved about 20 lines. |
| `Witness`'s own checks for a copy and a lapse | It times reports and `Comparison` times turns, and those differ once probes slow down. |
