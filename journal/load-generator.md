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

## The tap decrypts a second time

Passing plain packets through the link would save about a tenth of the generator's CPU (the tap's share of
the profile). It would also hide every fault in which a subscriber loses SRTP's rollover count, and those
are the price of not rewriting. So the tap has its own SRTP state, and the client decrypts after the loss.

Two details keep the tap from accusing the relay falsely:

- The relay finishes DTLS first and sends at once. Those packets earn tokens, so the tap holds them until the
  client has its keys.
- A packet's arrival at the relay is taken as the return of `sendmmsg`, not its start. A stall then makes a
  resend look younger. The age violations seen since were all real: preemption inside the system call on an
  overloaded machine (1 to 3 ms late), and packets that the kernel had dropped being dated from their repair.

## Cost

`capacity` (4,500 streams, 1.1 million packets a second in) takes about 9 cores of generator against 5 of
relay, on a machine that was busy with other work: 8 µs a packet. The guess beforehand was 5 cores. A quarter
is system calls and the rest is flat, nearly all of it cache misses on each person's own state.

Sharing packet buffers within a thread (4415f34) cut `Pipe.Send` from 10.8% to 6.0% of the profile and
decryption from 10.0% to 7.4%. The total stayed near 9 cores, because a saturated poller batches more and an
idle one less. **18,000 streams would need about 36 cores of generator, so that run does not fit a 32-core
machine.**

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
and passed four runs of six. With twice the threads it lagged by 2 to 4 ms, and passed all six. The default is now one for each 40,000. That costs the generator
about a sixth more CPU under `capacity`, since each thread batches less.
