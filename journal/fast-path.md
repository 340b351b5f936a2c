# A path past the kernel's IP stack

**Problem.** On loopback the sender's core delivers each packet, which hid what receiving costs. Across a veth pair, the kernel took 54% of a relay's time,
half of it for each direction. The profile is flat: routes, socket look-ups, buffers and copies, none above 3%. [Other ways to use a socket](kernel-cost.md) had gained nothing.

**Decision.** An XDP program copies each datagram into its shard's BPF ring, and shards send whole frames through a packet socket, with GSO and checksum offload.
It is the setting `fast-path`, which is off because it needs privileges and passes the firewall. It nearly halves the cost of I/O, but the relay gains only 1.1 to 1.4 times.
The goal, 2.2 times the streams a core of the release bcdecc3, was missed.

## The whole relay

`tools/rig/veth` on `fifth.yaml` (900 streams), on three Zen 3 cores of an otherwise idle virtual machine, in alternate runs. No promise broke.

| | Streams a core | Median over bcdecc3 | Late frames, % | MB |
| --- | --- | --- | --- | --- |
| bcdecc3 | 488, 504, 541 | 1 | 0.05 to 0.10 | 153 |
| 33730c8, sockets | 555, 581, 479 | 1.10 | 0.03 to 0.04 | 170 |
| 33730c8, fast path | 663, 599, 612 | 1.21 | 0.04 | 189 |

The host's speed drifted by more than some of these differences. With both paths sharing one Zen 5 core at the same time, 224 streams each, the fast one gained 1.37 and 1.26 times.

Microseconds for a stream-second, with 456 streams on one Zen 5 core of a busy host, where everything takes up to twice as long as on a quiet one. Medians of three profiles of 01ccce8:

| | Sockets | Fast path | This path's roof, estimated for a quiet core |
| --- | --- | --- | --- |
| The driver's polls | 310 | 178 | 75, with the next row |
| Reading | 228 | 37 | |
| Sending, in the kernel | 518 | 314 | 195, with the next row |
| Sending, in Go | 15 | 38 | |
| SRTP | 263 | 256 | 46 |
| The media core and the shard | 460 | 453 | 42 |
| Signalling, waking and the rest | 132 | 140 | 45 |

So what limits the gain is that 60% of what remains is no I/O at all, and that a message still costs 2.6 µs and carries two packets. Free I/O would give 2.3 times the sockets' figure.

## Each piece by itself

Runs of one build ranged over 40% on that host. So this table gives I/O's time over that of SRTP and the media core in the same profile, which no option changes. The switches are in 01ccce8.

| Receiving | Sending | Three runs |
| --- | --- | --- |
| Socket | Socket | 1.49, 1.44, 1.48 |
| Socket | Socket with "don't fragment", which skips choosing an IP id | 1.54, 1.33, 1.56 |
| XDP | Socket | 1.03, 1.02, 1.15 |
| The same program on the traffic-control hook | Packet socket | 0.92, 0.92, 1.13 |
| **XDP** | **Packet socket** | **0.80, 0.88, 0.80** |

The traffic-control hook was tempting: it works on any device, beside other programs, and `tcpdump` still sees the packets. But the kernel has built a buffer and run GRO by then, and the polls cost as much as with sockets.

Smaller changes ran beside the unchanged path on one core, twice each. The figures are the change in µs for a stream-second, of about 1,800.

| Change | µs | Kept? |
| --- | --- | --- |
| The ring wakes a shard only if it sleeps on it | −49, −49 in the polls | Yes. Each tick's first packet had raised an interrupt. That is 1% of a core at any load. |
| Leaving packets in the ring, not copying them out | −26, −26 in reading | No. That memory is read-only, and the shard would have to say when it is done with it. |
| `PACKET_QDISC_BYPASS` | −16, −24 in sending | No. The host's queues would no longer bind, and the kernel's code drops a run that it must cut itself. |
| Binding the packet socket to its device | −1, +2 in sending | No. |
| Packing the inbox densely | −9, −5 in reading | No, that is within the noise. |
| A ring of 512 KB, not 4 MB, to stay in the cache | +119, +64 in the polls | No. We had expected a gain, and did not find the cause. |
| Checksums in independent blocks | 1,100 bytes in 77 to 116 ns, from 112 to 129 | Yes. |

An earlier prototype, with no routes or checksums, had compared the other forms. By themselves, AF_XDP gained 1.21 for receiving against the ring's 1.23, and needs the card to steer by port.
For sending, AF_XDP's copy mode and the packet socket's own ring each gained 1.04, against 1.11 for `sendmmsg` on that socket. AF_XDP loses GSO, and veth copies the ring again.
Zero-copy needs a real card, and none was measured. Nothing made the plain socket cheaper: its Go code is 1% of the relay.

## Keeping it right

- **Age.** That prototype once sent a resend too late, since it had its own send loop. Now both paths share one, with the clock's last reading and the separate call near expiry.
  A transmit ring would not allow that, since a posted frame cannot be withdrawn. The program stamps arrivals by the monotonic clock.
- **Routes.** A copy of the routing table would need rules, multipath and tunnels written again. So a goroutine asks the kernel about each busy flow, ports included, at 50 µs each, and the socket sends until it has the answer.
  The kernel does not announce a smaller path MTU, so those exceptions are listed ten times a second.
- **Neighbours.** The kernel checks a neighbour only when it sends there itself, and would keep a gateway's old address for ever. So when an entry goes stale, each flow sends one message by the socket.
- **No second try.** A packet socket reports a full queue, where UDP says nothing, and it does so even if part of a run has left. Sending that again would be a resend that no budget paid for. It is counted as failed.
- **Checksums** are verified in Go. A sender on the same host leaves only the pseudo-header's sum in the field, and XDP cannot see that it did, so that one value passes too. SRTP's tag is still behind it.

`tools/rig/failover` passed three of three runs on each path, with the I/O of f28fc8a, over IPv4 and IPv6. Each had 3 million packets, 295,000 resends and 1,200 resumes, the slowest in 1.4 s on the fast path and 1.5 s on sockets.
Two Chromium tabs played through it for 15 s on each IP version, with checksums done in software, and lost nothing. Nor did one on TURN over TCP, with its partner on the fast path.

On busy hosts, `tools/rig/veth` reported resends as too old in 4 of 33 runs on the fast path and none of 11 on sockets. Each of those runs had overflowed the pair's own rings.
To find out whose fault that was, a witness learnt to see the fast path: its own XDP program stamps each frame and then calls the relay's. Then the relay was paused, and each end's polls were held back, for 30 to 360 ms at a time, beside busy loops.

| Resends | Seemed too old at the taps | Too old at the relay's end | Oldest there, ms |
| --- | --- | --- | --- |
| Sockets, 4 runs | 30,232 of 424,051 | 0 | 396.2 |
| Fast path, 4 runs | 18,219 of 358,165 | 0 | 396.4 |
| With transmit queues, a run on each path | 12,164 of 154,307 | 1,028 | 560 |
| A relay made to resend 20 ms late, a run on each path | 11,977 of 63,419 | 10,980 | 416.6 |

Two more runs gave no answer, since `bench` asked the witness about the same packets so often that it refused the question. It now asks once for each.

So it was the rig. A resend that has left the socket in time waits in the transmit queue while the pair's ring is full, and a capture sees it only after that. The rig's `--witness` therefore has no such queues.
A real card that stalls would do the same, and the promise ends at the socket.

## What we got wrong

- Tests as root hid that the program did not load with the documented capabilities. Without `CAP_PERFMON`, the verifier wants the stack written first. It also adds barriers, which cost 140 ns a packet, or about 1% of the relay. The rig runs as root, and does not pay that.
- Ring and socket first took turns to fill a batch. That let a sender's fragmented packets pass its others by a whole tick, so they are now merged by arrival.
- With a port that the host redirects, packets came by the socket, and the replies left by the fast path from the wrong port. Chromium lost 21 packets and went on only because that port was open too. Now whoever is heard by the socket is answered by it.
- A shard took the news of its routes only when it had something to send. On an idle one, each change of a neighbour's state added a message for each of its last flows, without end.
