# Passing a dial on to the owner

**Problem.** Behind a balancer, most joins first reach a node that is not the room's owner. They were sent on, and so made a second TCP and TLS connection, which at 15% loss added half a second.
The aim was a first picture within 1.3 s at p90, and over 3 s for one join in 200.

| Option | Against |
| --- | --- |
| The first node fetches the owner's ticket, for a socket number that the client has set aside | A balancer gives a dial's WebSocket and each of its tickets to different nodes. One may be the owner, and the two numbers then replace each other's sessions. Both clients would change. |
| It fetches the ticket under the same number, and forwards the client's messages | The socket hears nothing more until its control channel is up, which in DTLS 1.2 is never. The ping that weighs a member's devices has no way through. |
| **It is a reverse proxy for each request** | A passed request costs that node about ten goroutines and their buffers. Its CPU was not measured. |

The owner already takes one dial from any number of requests, so the last needs no new rule there, and none in a client. The request travels as HTTP/1.1 inside one stream of the nodes' kept HTTP/2 connection.
A connection of its own would cost a handshake, and the peer port has only a twentieth of the descriptors.

**What is not passed, and why.**

- **Any dial but a stay's first.** A search must learn what the node that it dialled knows. At first every dial without a route was passed, and each replaced the session of the one before.
- **A dial to a standby's own URL.** A client has one socket for each URL, and would have none with that standby. A standby knows a balancer's request by its `Host`. If the balancer rewrites that, standbys redirect as before.
- **A dial to the first URL of a new room's tokens.** The node would read the store only to learn that the room has no owner, for half of all joins in the rush.
- **Any dial while either node has others waiting.** A passage ends after 8 s, and its dial would lose its place in line. So a rush gains nothing.

After those 8 s the client dials the owner itself, as after any lost socket, while its media flows. A passed socket is no evidence that the owner's own URL works, so a room still leaves a dead proxy.
The owner sends it no early route, which would make the client dial that URL at once and replace its own session.

## Figures

`tools/viewer/joins/measure.js --balancer` on `mobile15`. The balancer gives each TCP connection to one of three nodes at random. Two rooms shared four cores of a busy machine, which is half of what the tool asks for.
Entries are ms: median, p90, worst.

| | Joins | First sound | First picture | Pictures over 3 s |
| --- | --- | --- | --- | --- |
| Chromium, redirected, seed 1 | 60 | 1450, 1992, 2522 | 1652, 2206, 2635 | 0 |
| Passed on, seed 1 | 60 | 1019, 1469, 2380 | 1248, 1680, 2565 | 0 |
| Seed 2 | 70 | 880, 1230, 1452 | 1084, 1429, 1681 | 0 |
| Seed 3 | 70 | 876, 1366, 1720 | 1069, 1600, 2481 | 0 |
| **All three** | 200 | 922, 1338, 2380 | 1134, 1606, 2565 | 0 |
| Firefox, passed on | 20 | 830, 1343, 1896 | 1156, 2044, 3236 | 1 |

The tutor saw one of Chromium's students only after 3.2 s, and one of Firefox's after 6.2 s. We traced neither. The redirected joins had none over 3 s either, so these samples do not show that the tail is shorter.

On a quiet machine of 32 cores, in turn with 0.6, with eight rooms and 200 joins a run:

| Seed | 0.6: first picture | c21fa47a | Over 3 s |
| --- | --- | --- | --- |
| 8201 | 1478, 2021, 3397 | 1156, 1608, 2880 | 1, and now 0 |
| 8202 | 1498, 2091, 2974 | 1050, 1598, 2987 | 0 |
| 8203 | 1449, 2072, 2970 | 1104, 1718, 2339 | 0 |

Those runs also showed newcomers whom the tutor did not see for up to 22 s. That was [a false group](shared-links.md), and is mended.

**The p90 is missed.** A join through a balancer now takes what [one at the owner](tickets.md#figures) does, and that is the next limit. It is five round trips under loss, and then a keyframe. Only `prepare` removes those.

**What failed.** Go's HTTP/2 client closes a request's body as soon as the server has finished. That body was the pipe into which the reply was still being copied, so each ticket was lost, while WebSockets worked.
