# Measuring cost: the rig, and earlier figures

## Problem

The figures for one relay came from several builds, machines and load generators, all on loopback. There the sender's core delivers each packet, so a relay paid for its
clients' receiving and not for its own. Pages of the manual implied 56, 120 and 245 cores for the same 30,000 pairs.

## What we chose

| option | why, or why not |
| --- | --- |
| Loopback, with each build under its own `bench` | The load generator moves the relay's figure: GRO on its sockets alone took the relay from 8.7 to 8.3 cores. |
| A plain veth pair | The sender's core still delivers, unless the receiver has GRO on and the sender has TSO off. |
| **Veth with polling threads on the relay's cores, bare frames, and one generator** | Kept, as `tools/rig`. The relay is charged for all the time in which its cores are not idle. |

Idle time and the threads' own time agree within 5% on a quiet machine, and differed by up to 16% either way on a crowded one. One build's runs still span 20%, so three runs cannot show a gain under about 1.15.

`build-relay` lifts the estimate of capacity through a Go overlay, so that two builds carry the same load. The first working version needed only one more thing, an answer to `/v1/time`.

## Wrong guesses

- We expected admission alone to keep `capacity` off nine cores. At first it did: 764 people were refused with the shards 54% busy, while the same build passed with the limit lifted (7.3 cores, 517 MB, on a
  build that had huge pages). Once a lesson could wait for the price to settle, 466 were refused at 70% busy, on a slower host. What is left is cost.
- We expected small tiles to save cores as they save bytes. They send 0.29 of the bytes and 0.46 of the packets, but 0.69 of the messages, since small packets of different sizes seldom share one. The cores
  came to 0.60. Opus's DTX for silent people, and 15 frames a second for a camera that nobody shows large, would cut messages. Neither was tried, and both change what people hear or see.
- We expected three relays to share 16 cores and leave a conclusive run. With the load generator at 0.6 of its cost, its lag was still 37 to 99 ms. In `capacity`'s mix, 8,000 streams would need about 21 cores of generator, so `capacity-faults` has classes.

## Earlier figures

All are on loopback, under a load generator without GRO. They cannot be compared with today's.

### More streams

These runs are of 38a3309 and earlier builds, which admitted lessons without measuring their load. They show what the packet path carried, and not what a relay admits now.

`capacity-classes` has rooms of two to eight in equal numbers. Its counts are scaled here, on machines of 32 cores, where the bench has the cores that the relay does not.

| machine | streams | cores given | cores used | memory | late frames, % |
| --- | --- | --- | --- | --- | --- |
| AMD EPYC | 2,184 | 4 | 2.3 to 3.0 | 164 MB | 0.000 / 0.011 / 0.005 |
| | 4,536 | 8 | 5.9 to 6.7 | 301 MB | 0.015 / 0.004 / 0.005 |
| | 6,720 | 12 | 9.7 to 10.2 | 418 MB | 0.007 / 0.003 / 0.004 |
| | 9,072 | 14 | 13.4 to 13.5 | 588 MB | 0.69 / 0.13 / 2.9; the first and last are inconclusive |
| Intel Xeon | 4,536 | 6 | 3.8 | 293 MB | 0.003 |
| | 9,072 | 12 | 8.3 | 539 MB | 0.009 |
| | **12,096** | 14 | 11.7 | 713 MB | 0.021 |
| | 18,144 | 15 | 12.5 | 1,363 MB | 100; inconclusive |

At 18,144 streams the bench fell half a second behind, and two resends left past the age limit. That load does not fit one such machine together with its generator.

### On clean links

Half of `capacity-clean`, 460 streams on one core of a 32-core AMD EPYC virtual machine. Beside it ran a bare forwarder in Go that only decrypts, encrypts and
sends, with no feedback, pacing or repair. No frame was late.

| host | runs | Brightrelay, streams a core | bare forwarder | share: median, range |
| --- | --- | --- | --- | --- |
| Quiet | 9 | 693 to 758 | 877 to 957 | 79%, 74 to 81% |
| Busy with other machines | 18 | 577 to 632 | 792 to 887 | 73%, 67 to 77% |

### Against the release 38a3309

Alternate runs on a quiet 32-core EPYC host, on three seeds, each version under its own bench.

| | 38a3309 | 21366a7, or e077d37 for `failover` |
| --- | --- | --- |
| Half of `capacity` on 8 cores: streams a core | 508, 484, 457 | 494, 527, 446 |
| Memory, MB | 350 to 352 | 392 to 399 |
| `capacity` on 10 cores: cores used | 9.3 to 9.7 | 8.2 to 8.6 |
| People refused, of 2,460 | 0 | **368 to 454** |
| Late frames, % | 0.13, 0.06, 1.21 | 0.05, 0.06, 0.05 |
| `failover`: median resume | 0.58 to 0.65 s | 0.45 to 0.49 s |
| Cores used by its three relays | 2.4 to 2.6 | **3.3 to 3.4** |

### Beside mediasoup and LiveKit

These are of d7f1f19, on a 32-core Xeon that had other work.

`yardstick -mix 2:1 -profile LINK [-every-leg]`: 40 pairs for 30 s.

| link, lossy legs | relay | late frames, % | late audio, % | resent, % of media | keyframes |
| --- | --- | --- | --- | --- | --- |
| `wifi8`, subscriber's | **Brightrelay** | 0.01 / 0.00 / 0.00 | 0.2 | 19 | 15 to 27 |
| | mediasoup | 0.03 / 0.01 / 0.01 | 8.0 to 8.1 | 10 | 0 |
| | LiveKit | 0.50 / 0.55 / 0.43 | 1.2 to 1.3 | 8 to 9 | 6 to 9 |
| `wifi8`, both | **Brightrelay** | 0.00 / 0.02 / 0.05 | 0.6 to 0.7 | 19 | 16 to 30 |
| | mediasoup | 0.31 / 0.32 / 0.32 | 8.9 to 9.2 | 14 to 15 | 0 |
| | LiveKit | 1.20 / 1.13 / 1.40 | 2.7 to 2.8 | 9 | 9 to 14 |
| `mobile15`, subscriber's | **Brightrelay** | 1.35 / 1.88 / 1.87 | 2.5 to 2.8 | 45 to 46 | 902 to 923 |
| | mediasoup | 3.51 / 3.63 / 3.44 | 15.1 to 15.2 | 20 | 1 to 3 |
| | LiveKit | 8.66 / 8.17 / 9.01 | 9.2 to 9.7 | 20 | 76 to 93 |
| `mobile15`, both | **Brightrelay** | 5.12 / 4.86 / 4.86 | 11.0 to 11.2 | 50 to 51 | 1,427 to 1,519 |
| | mediasoup | 14.25 / 14.15 / 14.23 | 24.0 to 24.3 | 29 | 5 to 14 |
| | LiveKit | 26.61 / 26.26 / 24.02 | 20.7 to 21.2 | 20 to 21 | 176 to 200 |

`yardstick -rooms 150 -seconds 20`: 946 streams in rooms of two to eight, on clean links. A relay costs less for each stream the
nearer it is to saturation.

| relay | cores given | cores used | streams a core | KiB a stream | late frames, % | median delay of a frame |
| --- | --- | --- | --- | --- | --- | --- |
| **Brightrelay** | 1 | 0.80 to 0.87 | 1,181 / 1,089 / 1,143 | 141 to 143 | 0.00 | 43 ms |
| **Brightrelay** | 3 | 0.82 to 0.88 | 1,137 / 1,159 / 1,071 | 140 to 142 | 0.00 | 42 ms |
| mediasoup | 3 | 2.71 to 2.91 | 325 / 328 / 349 | 587 to 590 | 0.00 | 35 to 38 ms |
| LiveKit | 4 | 3.65 to 3.90 | 248 / 243 / 259 | 1,729 to 1,778 | 0.00 | 37 to 38 ms |

### Before the dense core

`capacity` on loopback, on fcaff98, passed ten runs of ten on 14 cores, and used 7.9 to 9.9 of them and 547 to 559 MB. Single runs on 12 and 13 cores refused 234 and 36 people.
Across veth, one inconclusive run of that load used 10.9 of 12 cores, or 414 streams a core. The manual's 550 cores for the peak came from that run.

The manual's comparison of cost with mediasoup and LiveKit and its classes with small tiles are of ea9b7f2, its three relays of fcaff98, and its soak of 001616f. Its comparisons of repair and of a storm are of 86aafdc and d7f1f19.
These are single runs of `share-of-peak` on loopback, on fcaff98:

| lessons | cores given | streams carried | cores used | memory, MB | late frames, % | result |
| --- | --- | --- | --- | --- | --- | --- |
| 378 | 13 | all 9,072 | 8.7 | 479 | 0.00 | Passed |
| 750 | 18 | 16,704 | 13.9 | 934 | | 212 people were refused, and the load generator lagged by 58 ms. |
| 750, with no limit from the estimate of capacity | 15 | 17,105 | 12.7 | 771 | 0.01 | 199 people were refused all the same. |

### The dense core, when it was new

`fifth.yaml` on three Zen 3 cores, side by side, and then a fourth round's microseconds a stream-second:

| relay | streams a core | over 9cdb8be | memory, MB | late frames, % | median delay, ms |
| --- | --- | --- | --- | --- | --- |
| 9cdb8be, on sockets | 375 / 412 / 434 | 1 | 171 | 0.06 / 0.04 / 0.04 | 58 |
| **The dense core, on sockets** | 408 / 446 / 458 | 1.08 | 206 | 0.03 / 0.05 / 0.05 | 60 |
| **The dense core, on the fast path** | 538 / 596 / 626 | 1.45 | 223 | 0.03 / 0.02 / 0.04 | 59 |

| stage | 9cdb8be | sockets | fast path |
| --- | --- | --- | --- |
| Receiving and sending | 1,272 | 1,199 | 632 |
| SRTP | 288 | 262 | 252 |
| The media core and the shard | 802 | 680 | 638 |
| Signalling, the runtime and waking | 333 | 340 | 317 |
| **All** | **2,695** | **2,481** | **1,838** |

`capacity` on loopback:

| cores given | runs passed | people refused | streams carried | cores used | memory, MB | late frames, % |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 0 of 2 | 206, 210 | 3,774, 3,786 | 7.1, 7.4 | 646, 641 | 0.05 |
| **12** | **1 of 1** | 0 | 4,500 | 7.9 | 691 | 0.04 |
