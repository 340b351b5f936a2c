# Looking for a way around the kernel

**Problem.** Under `capacity.yaml`, system calls are 57% of the relay's CPU: `sendmmsg` 50% and
`recvmmsg` 7%. Encryption is 14%, and the media core most of the rest, nearly all of it cache misses.
On loopback the send includes delivery to the client's socket.

## Other ways to send

`BenchmarkWaysToSend` (commit 41a1e21, removed in the next) sends 1,200-byte packets to 512 loopback
sockets. Microseconds a packet, median of five runs on a busy Xeon, where single runs strayed by up
to 50%:

| Packets in a message | 1 | 2 | 5 |
| --- | --- | --- | --- |
| **`sendmmsg` on one socket** | 2.00 | 1.68 | 1.12 |
| The same with "don't fragment", which skips choosing an IP id | 2.04 | 1.65 | 1.11 |
| A connected socket for each subscriber | 2.30 | 1.78 | 1.25 |
| io_uring | 2.21 | 1.82 | 1.27 |
| io_uring on connected sockets | 2.25 | 2.00 | 1.20 |

We expected connected sockets to win by skipping the route lookup. But that lookup is about 1% in
`perf`, and they lose the batch and touch a cold socket for each packet. io_uring runs the same
`sendmsg` code with more bookkeeping, and the system call's entry was already shared by 64 packets.
AF_XDP was not tried: it needs privileges, and cannot be measured on loopback. Nothing was kept.
[A path past the IP stack](fast-path.md) came later, once a rig could measure it.

## Longer GSO runs

That leaves the one column that does move. Two changes to the core were tried, with 552 streams on
one core of an EPYC and clean links. Both were small patches that were never landed. The rows
ran side by side, three times. The second and third also let a late tick send a longer burst.

| | Packets a message | Streams a core | Frame delay, p50 |
| --- | --- | --- | --- |
| **Serve each subscriber every 5 ms** | 1.7 | 669, 620, 686 | 44 ms |
| Every 10 ms while its link is clean | 1.95 | 665, 677, 732 | 48 ms |
| Every 15 ms | 2.1 | 693, 714, 711 | 53 ms |

Sending a stream's due packets together, in place of oldest first across streams, raised the run
from 1.75 to 1.9, and streams a core went from 646, 661 and 650 to 649, 647 and 661.

We had hoped for runs of 3 and a gain of 20%, as the bare forwarder shows. The runs stall near 2
because of how a frame is cut. The stand-ins follow Chromium, which makes a frame's later packets one
byte **longer** than its earlier ones, and GSO allows only the last packet of a run to differ, by
being **shorter**. So nearly every frame takes two messages, however long it is held. Sending the long
ones first would cause NACKs, and padding the short ones would break the promise of identical bytes.
The bare forwarder's frames have equal packets, which flatters it. A gain of about 6% was not worth
9 ms on every frame, nor a second pacing mode.

What stayed is free: audio is sent after video in a tick, so that it can end a run.

That left 69% of the bare forwarder's streams a core (61 to 80% in nine runs), against a target of 75%.
[Gathering a frame's packets](gathering.md) is the longer run that did pay, and [cache misses](cache-misses.md) were the other attack.

**Joint gains.** These were measured only together, so no part's own share is known: the second and third variants, which also let a late tick send more.
