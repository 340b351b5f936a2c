# The load generator

## Problem

`bench` has to put thousands of people on a relay with real handshakes and encryption, on the client
package that users get, and its own slowness must never read as the relay's fault. The floor measurements
had shown that a receiver which sleeps in epoll triples what each packet costs the *relay*, so the usual Go
shape, a goroutine reading each socket, would have spoiled the very figure being measured.

## The client is an actor that someone else polls

All of a client's state belongs to whoever calls `Poll`. WebSocket readers and DTLS run on goroutines, and
post closures to a mailbox. `Join` adds one goroutine and plain sockets; `bench` polls a room's clients, links,
stand-ins and checker from one thread every 2 ms.

Considered and not built: a mutex for each client. A room's stand-ins and checker share state, so callbacks
from signalling goroutines would have needed a second lock on the packet path, and a callback that writes
media would have deadlocked.

## Sockets

A relay tells connections apart by source address. None of these was measured against another:

| option | why not |
| --- | --- |
| One socket for each connection | With a TCP socket beside it, 4 descriptors a person: the limit here was 20,000. |
| One socket for each thread, with a different 127.x.y.z source for each connection | The fewest system calls, but only on Linux loopback, and one 8 MB buffer would hold about 30 ms of a thread's traffic. |
| **One socket serves one connection to each media port** | Chosen. It works against remote clusters too, and needs people ÷ shards sockets. |

An address is not reused for 35 s after its connection closes. That keeps the tap listening, which is how
media to a removed member would be seen after their client has gone.

## The tap has its own SRTP state

Passing plain packets through the link would hide every fault in which a subscriber loses SRTP's rollover count, and those
are the price of not rewriting. So at first the tap decrypted, and the client decrypted again after the loss. Now the link carries the index
under which the tap opened a packet, and the client refuses it if its own count gives another. A test compares that with real decryption over random losses and rollovers.

Two details keep the tap from accusing the relay falsely:

- The relay finishes DTLS first and sends at once. Those packets earn tokens, so the tap holds them until the
  client has its keys.
- A packet's arrival at the relay is taken as the return of `sendmmsg`, not its start. A stall then makes a
  resend look younger. The age violations seen since were all real: preemption inside the system call on an
  overloaded machine (1 to 3 ms late), and packets that the kernel had dropped being dated from their repair.

## Cost

We guessed 5 cores for `capacity` (4,500 streams, 1.1 million packets a second in). It took 9 on a Xeon, and 20 on a 32-core Zen 3 virtual machine whose cores were all busy.
So three relays with 8,000 streams could not be judged on one machine. The profile was flat. Encryption was 4%, the kernel 32%, and some sixty functions had 1% each,
which is one fetch from memory for each packet.

Each row adds to the one above. Entries are the generator's cores under `capacity`, with 22 threads, on that machine: single runs of 5 s unless there are two.
The relay was the same within each group of rows.

| | cores | its own gain |
| --- | --- | --- |
| Before (87a3625), carrying 4,264 streams since the relay was overloaded | 20.2 | |
| **Encrypt or decrypt once.** The link carries a digest up, and only a packet's two ends down (4,404 streams) | 19.7 | 0.95 a stream |
| **A flag for waiting work,** in place of asking each client in each tick | 19.0 | 0.94 a stream |
| **GRO on its sockets** | 19.2, with `perf` running | 1.0; the relay went from 8.7 to 8.3 cores |
| **Threads keep their P while they sleep** | 17.5 | 0.91 |
| **Turns of 10 ms** (7c8acad) | 15.5, 15.5 | 0.89 |
| **A timetable of departures** (8734b48) | 13.8, 14.4 | 0.91 |
| One socket a worker, with an address for each person (f928dc6, reverted) | 13.5, with `perf` running | 0.95 |
| **Huge pages,** in a trial that also had the collector off | 11.6 | 0.86 |

As landed (5066c6f), one run took 12.3 cores: 0.61 of the first row, or 0.58 for each stream.

**Turns.** What a person does cannot reach a relay sooner than their uplink's delay, and a packet from a relay cannot reach them sooner than their
downlink's. That is the lookahead of a parallel simulation. So a thread visits each fifth of its people every 10 ms, reads their sockets, and plays the five ticks that have passed, each at its own time.
Only departures are served in every tick. The median delay of a frame rose from 59 to 62 ms, with a relay that had begun to hold runs. A plain tick of 8 ms saved as much, but added 11 ms. Scenarios with a shared
link get no turns, since its queue must see everyone's packets in order.

What failed, and our wrong guesses:

- We expected the second decryption to matter, at a tenth of the profile. Its time was cache misses, and most of them moved to the next function that touched the same memory.
- We expected turns to halve the cost. A stream has only two or three packets in 10 ms, so each still meets mostly cold memory. Turns of 20 ms, which would need
  people to run ahead of the clock, gave 15.1 cores against 15.7.
- Fewer threads look cheaper, because a saturated thread batches more: 14 threads took 14.0 cores where 22 took 19.2. But they lagged by 41 ms, and 2% of frames were late.
- One socket a worker gained least of all for its code, and only on Linux's loopback.
- Collapsing the heap into huge pages once a second (`MADV_COLLAPSE`) hung one run. Advising the heap before it is touched does not stall.
- GRO spares the generator nothing. It stays because on loopback the relay otherwise pays for cutting its own messages, which a card does. So figures on loopback from before and after it cannot be compared.

A quarter of what is left is `sendmmsg`, at 6 µs for each published packet, and a browser's pacing leaves few runs to merge.

### The checks still bite

`TestTheTapsCatchEachWrongPacket` puts each kind of wrong packet through a real leg. We also broke a real relay in six ways, and ran 36 people on two threads for 10 s, with a removal and a drain:

| the relay | violations | of other promises |
| --- | --- | --- |
| Unchanged | 0 | 0 |
| Changes byte 300 of one packet in 5,000 | 108 of identical | 0 |
| Seals one packet in 5,000 under the next rollover | 16,463 of identical | 0 |
| Resends for 20 ms too long | 1,063 of age | 0 |
| Earns at 1.1 times the ratio | 13 of budget | 0 |
| Lets a removed member stay | 22 of durable | 0 |
| Takes any frame's last packet for a keyframe | 25 of resume | 0 |

### Lag

With too few cores the first sign is not lag but joins: the workers take all the processors and the
handshakes starve (join p99 22 s with 9 workers on 10 cores, 2 s with 11 on 12 and the shared buffers).

Lag is the 99th percentile of the *worst* thread, and a stall counts once for each tick that it swallowed.
Counted once, a half-second stall would be one sample in 15,000.

## Faults from outside

Nodes reach each other through proxies. To cut one node off, a proxy must know who dialled it, and etcd's
connections do not say. The harness finds the socket's owner in `/proc`. The first version looked it up when a
cut began, which would have held up uncut traffic for as long as reading `/proc/net/tcp` takes; it is now
looked up in the background when the connection opens.

Media never passes a proxy, since that would replace the kernel's timestamps and double the cost. Cuts from
clients are made in the emulated links instead.

Wrong at first: picking free ports at random. Two clusters in one test run got the same port. Each harness
now claims a block by listening on its first port.

## Threads

One thread for each 100,000 packets a second was sized on a Xeon. On eight EPYC cores, `lossy` then lagged by 10 to 24 ms with five cores idle,
and passed four runs of six. With twice the threads it lagged by 2 to 4 ms, and passed all six. The default became one for each 40,000, and then
one for each 60,000, once a packet cost 0.6 of what it had.
