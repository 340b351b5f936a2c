# A thin control channel

**Problem.** At 15% loss one join in five takes over 3 s, and three quarters of a slow one is spent waiting for an offer on TCP, whose timer doubles.
A trial before this work compared carriers in Chromium on `mobile15`. A message and its acknowledgement took 1,740 ms at p99 on a WebSocket, 2,776 on pion's reliable SCTP, and 444 on
a data channel with SCTP's recovery left out. pion's DTLS and SCTP also cost 90 kB and seven goroutines a connection. That trial had no replay window, no order, no value over one datagram,
and no proof that its nonces were its own. `internal/dataplane/channel` and the SDK's `lane.js` are the real thing. [Signalling](two-carriers.md) and lessons' messages use them.

## Who protects the records

| Option | For | Against |
| --- | --- | --- |
| Keep pion's `Conn` | All of DTLS is the library's, 1.2 and key updates too. | 33 kB and three goroutines for each of a person's three connections, and a hand-over between threads for each datagram. |
| pion's `DetachedConn` | No socket. | It still runs goroutines, and a peer can leave it in a call that nothing ends ([dtls.md](dtls.md)). |
| pion's `TrafficProtection` | Just what is needed. | Version 4.0.5 exports the interface and no instance, and refuses a custom suite under a standard ID. |
| **pion's parts** | `recordlayer` parses, `keyschedule` derives, `replaydetector` is the window, and the standard library has AES-GCM. | We XOR the nonce and the number's mask, as `srtp` does for its own. DTLS 1.3 only, and no key update. |

We took the last. A peer with only DTLS 1.2 connects without a channel, and keeps its WebSocket. The relay offers one suite of 1.3 when it wants a channel, since the browser chooses, and
one without AES instructions prefers ChaCha20.

**Nonces.** pion lingers after the handshake to repeat its last flight, and may send acknowledgements under the same key. Waiting for it to end would cost each join a round trip.
So the channel numbers from 4,096, and the handshake's socket counts every record that pion writes and lets none out past that many. Starting at 4,096 without the count would
have been a hope: a peer can draw acknowledgements at will. A channel ends at 2^24 records, which RFC 9147 allows AES-GCM.

## What travels on it

State and messages need different things: the latest version soon, and every one in order. One mechanism gives both. A lane is an ordered stream of fragments, and a new
value of a key withdraws the earlier one, whose number is then sent with no bytes. A value of several fragments that has begun to leave is finished, or a busy key would starve.
There are two lanes so that 16 KiB of whiteboard, which waits for the pacer, never holds up a route.

A browser splits a message where it meets the end of a packet or of its window. The trial dropped such parts. We join them. That may be why the trial lost one 300-byte message in Firefox for
20 s, which we did not see in about 14,000 values there; we did not test that guess by itself.

## The repair rule, and two wrong guesses

The first rule repeated one datagram every 40 ms, and stopped after 4,800 unanswered bytes. Small values were quick, and 16 KiB took up to 3.4 s there and back.

We blamed the browser's SCTP window, and tried two cures. Each row is 18 connections of each browser on `mobile15`, on the same seeds, three at a time. Entries are milliseconds there and back.

| Rule | 16 KiB, Chromium: median, p90, worst of 72 | Firefox | 60 small values a second, p99 of 2,160: Chromium, Firefox |
| --- | --- | --- | --- |
| One repeat in 40 ms | 518, 1,528, 2,536 | 493, 1,174, 1,771 | 435, 420 |
| Probes every 40 ms at first | 500, 1,374, 2,812 | 550, 1,194, 2,081 | 340, 420 |
| The page paced at 400 kbit/s | 992, 1,528, 2,427 | 1,028, 1,672, 3,771 | 354, 382 |
| Both | 1,001, 1,526, 3,061 | 1,005, 1,694, 3,128 | 324, 378 |
| **Resend what a later frame has overtaken** | **420, 746, 989** | **415, 799, 2,332** | 397, 351 |
| The same, run again | 433, 780, 2,092 | 440, 689, 899 | |

Neither cure did anything. Two Go ends in virtual time, with no browser, had the same tail, and we should have looked there first. A burst takes a whole flight of five to ten fragments, and
one repeat in 40 ms is slow to mend that. Now each frame carries the count of bytes sent so far, and echoes the peer's. A fragment that left before the echo and is not confirmed is lost, and
goes again at once. One way in virtual time, 300 values of 16 KiB went from 336 ms at the median and 1,180 at p90 to 222 and 450. The echo also gives a true limit on bytes in flight, so
the second timer went.

An earlier bug showed only in a distribution: a quarter of openings took 250 ms more than the rest. A queued value made the lane due at once while the association could not carry it, so twelve
INITs left in one instant, and the lane fell silent. The worst of 100 openings went from 909 ms to 330.

## What a model tester found

It passed 1.8 million values through loss, copies, reordering and wrapped numbers with none lost or out of order, and 70,000 replays were refused. It found these, which are fixed:

- **A busy key starved.** Its new value went to the end of the line, so with 48 KiB waiting and ten changes a second none arrived in a minute. It now takes the place of the one that it replaces. A full lane also refused a value that needed no more space.
- **A member who called everything lost drew 131 times what it sent.** A fragment is now urgent eight times at most, and then waits its turn among the repeats.
- In the SDK, a wrong type of value switched the backlog's limit off, and one exception from the browser stopped the timer.

The figures below are from before these fixes.

## Figures

`CHANNELS=18 node --test test/channel.test.js` in `web/`, with Chromium 156 and Firefox 153 on `mobile15`, whose round trip is about 80 ms. The other end is the package in a test program that ticks every 5 ms, and not a shard.

| There and back, ms: median, p90, worst | Chromium | Firefox |
| --- | --- | --- |
| The first value, from the answer, with ICE and DTLS (18) | 468, 806, 867 | 434, 541, 729 |
| 300 bytes (216) | 93, 174, 391 | 92, 170, 301 |
| 60 small values a second (2,160) | 95, 184, 660 | 94, 171, 590 |
| The first after an outage of 3 s (18) | 370, 948, 1,164 | 427, 610, 857 |
| The same, with 4 kB waiting on the other lane | 395, 1,601, 1,905 | 480, 1,041, 1,188 |

The last row is the price of the final rule: under the first it was 237, 608 and 792 in Chromium. An outage shrinks the browser's SCTP window to one packet, and a full resend then fills it. Starting
slowly after an outage is untried.

On a Zen 5 core, a 300-byte value and its receipt cost both ends together 1.4 to 1.7 µs and no allocation, and 16 KiB cost 42 to 47 µs. Making a channel takes 10 µs. Each of the three
fuzz targets, for datagrams, SCTP packets and frames, ran for 40 s and found nothing.

## What is left

- An idle channel sends nothing, so it shows no liveness. ICE's checks do that.
- A hidden tab's timers tick once a second. Anything that the relay sends also drives the page's repeats, so it may need a beat there.
- The page's end does not yet say when a value is confirmed, or when the channel has closed.
- `SetOverTCP` is tested only in virtual time. Safari has not been tried.
