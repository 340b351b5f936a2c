# The link emulator

Every figure of the project passes through the emulator, in virtual time and over real sockets. A flaw in it
is a flaw in all of them, and one that flatters the relay would not be noticed.

## A link computes a packet's fate, and holds nothing

`Link.Admit` takes the time and a size, and returns when the packet comes out, if it does. Holding the bytes
is a separate job (`Pipe`). The alternative was the one in `tools/yardstick`: two goroutines and two channels
for each socket. With its pion stack that client took 8.7 cores for 946 streams, and it cannot run in virtual
time.

- **Events are played lazily.** Each link carries its own timeline, and applies what is due when a packet
  comes. Visiting 4,500 links from an event goroutine would have made runs depend on scheduling. Cross traffic
  and competing flows are generated the same way, inside the queue that they fill.
- **Bursts have their own random source,** so two versions of the relay meet the same bad spells even though
  they send different packets.
- **An upstream packet meets the shared link when it gets there,** not when it is sent. Deciding both hops at
  once is simpler, but feeds the shared queue arrivals that are out of order by the difference between access
  delays, and moves an outage by that delay.
- **Peak load uses a window that slides by 1 ms.** Fixed windows of 100 ms halve a burst that straddles two:
  the test's burst reads 4.0 one way and 2.0 the other. Yardstick keeps fixed windows, so its peaks can only be
  lower than `bench`'s.
- **A policer holds at least 1,500 bytes.** With exactly 10 ms, one below 1 Mbit/s would pass no video packet.

## TCP: the first model was wrong where it mattered

Signalling crosses the link too, and a failover is announced over it. The kernel's own TCP cannot be used
without privileges, so it is modelled. The first model had a retransmission timer, duplicate
acknowledgements and NewReno recovery. Its comment claimed that it was "somewhat slower than Linux".

To check that, kernel TCP (Linux 7.3) was routed through a TUN device and the same `mobile15` links, beside the
model: 400 connections for each row, eight messages each. A *lone* message is one segment. A *repeated* one is
sent again every 25 ms, as a standby announces its takeover. The figures are the time to delivery in ms, at
p90 / p95 / p99.

| | lone | repeated |
| --- | --- | --- |
| Linux, range of four runs | 342–353 / 615–672 / 2,114–4,275 | 169–186 / 225–283 / 1,045–4,914 |
| 1. NewReno | 323 / 329 / 4,310 | 322 / 877 / 7,370 |
| 2. Selective acknowledgement, RACK, tail loss probe | 321 / 326 / 610 | 168 / 234 / 578 |
| 3. As 2, and a segment whose acknowledgement was lost is timed from its first copy | 362 / 992 / 4,437 | 193 / 422 / 8,523 |
| 4. As 3, except for the SYN (kept) | 328 / 602 / 1,870 | 183 / 291 / 2,958 |

The first was over three times too slow at p95 for the very messages that failover relies on, and would have
had us tuning against a TCP that nobody runs. The second flattered the tail. The fourth lies within or near
Linux's own spread. It was fitted to this one link, and says nothing of other systems' TCP. Connecting and
getting a first reply took 177 / 2,161 / 2,453 ms at p50 / p90 / p95, against Linux's 187 / 1,513 / 2,873.

Two lessons hold for the product, since they are the kernel's figures. At 15% loss one message in a hundred
takes over a second however often it is repeated. One new connection in ten needs 1.5 s before any
WebRTC starts, which is why the standby session is kept warm.

Models 1 and 2 are in history, at 516c5ee and be0a4f0.

## A browser behind a link, with a control channel

The gate used to rewrite the addresses in each WebSocket message on its way. A control channel is encrypted, so its copy of a message
had the real addresses, and a browser connected around its link: with the link cut, one had three new connections.

| Option | Against |
| --- | --- |
| Network namespaces, as the viewer has | `dev --link` would need root, and would have to start the user's browser. |
| Hooks in the page | A user's own page has none. |
| No channel behind a gate | Tests and `dev --link` would show a slower product than the real one. |
| A gate that ends DTLS itself | It would be a second relay. |
| **The node brings each message to the gate first** | Ten lines and a hidden setting in the product. |

Only the last was built. A gate leaves its URL in a file that is named after its member, so nodes need no restart and members without a link are untouched.
