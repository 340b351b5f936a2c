# Several TCP connections as one path

**Problem.** After [the rules for one connection](tcp-media.md), a student at 8% loss was still heard a second late, at 32 dB. Their own computer runs that TCP, and on bare TCP a voice is late 19% of the time over one connection and 0.06% over eight.

## The options

| Option | Why not |
| --- | --- |
| The page takes its Opus frames out of the PeerConnection and sends them on WebSockets | It was the plan. It needs a second way into the shard, with its own authentication and limits, and leaves video and feedback on the stalling connection. |
| Deal only the way down over several allocations | Tried earlier: 9 to 14% frozen, since the feedback still stalled. |
| **Make the browser ICE's controlled agent, and steer it** | Chosen. |

The earlier entry said that a browser sends on one pair, and that nothing in the relay can alter that. **That was wrong.** It holds for the controlling agent, which a browser is against a lite one.
Among pairs that nobody has nominated, Chromium's controlled agent takes the one that last brought it data, at once. So the SDK removes `a=ice-lite`, lists the server twelve times, and the relay's choice for the way down is the browser's for the way up.
All media stays SRTP in one PeerConnection. If a later Chromium stops following, its way up is one connection again. Firefox and Safari were not tried, and get no bond.

The allocations share one socket to the shard. So the shard sees one address and one leg, and removal, the budget's accounts and the age limits needed no change.
The first run, with the media core treating the bond as UDP, gave the tutor 1.8% frozen, 41.3 dB and 295 ms. [Performance](../docs/performance.md#behind-a-schools-firewall) has six new seeds of the final rules.

## The turns

Most options were tried with Go clients through the viewer's link emulator, on the kernel's TCP: four pairs for 40 s, 1 Mbit/s of video each way, CUBIC at the student, and no audio copies. "Late" is sound over 250 ms. Each figure is one run.

| Change | Result | Kept |
| --- | --- | --- |
| 8 connections for 12, at 8% | Late upwards: 6.4% for 2.5% | no |
| 16 for 12, at 15% | 19% for 23% | no: a third more connections |
| Turns of 25 ms for 10, at 8% | 2.8% for 2.5% | no |
| No rest after a turn that brought nothing, at 8% | 353 kbit/s for 507, and no clear change in an earlier pair | the rest stays |
| A rest after an overtaken packet, at 8% | 507 kbit/s for 402, as late | yes |
| Reno for BBR, at 15%, on busy cores | Late downwards: 31% for 16% | no |
| The ceiling, by the mean wait, at 15% | Late upwards: 22% for 41%, at a third of the video | yes, with twice the threshold tried here |
| Fewer NACKs, and no reports on request, at 15% | 41% for 41% | no |

A sweep of 36 browser runs was mostly lost to a starved host. It suggested keeping one connection's rules (no blind copies, no outage from late reports), and counting an overtaken packet as lost, which turns the audio copies on.

## A link that is really full

**The test was too kind.** Its queue was on the sender's own device, so the kernel told TCP of each drop at once, and nothing was ever retransmitted. The queue is now on the way in, as a router's is.
Entries are dropped %; sound within 400 ms, %. Thirty students share 16 Mbit/s.

| | Down, 100 ms of buffer | Down, 15 ms | Up, 100 ms | Up, 15 ms |
| --- | --- | --- | --- | --- |
| One connection, as it was | **46; 21** | 45; 38 | | |
| A bond | 4.9; 99 | 35; 72 | | |
| One connection, and a cap from TCP's repeats | 0; 100 | 5 and 14; 100 and 98 | | |
| A bond, and that cap | 1.5 and 4.2; 100 and 99 | 4 to 13; 91 to 98 | | |
| And the queue measured over 100 ms, not 300 | 0; 100 | 10 and 13; 98 | 1.7 and 9.5; 100 and 96 | 20; 80 |
| And the cap upwards, with half the queue tolerated there | 0; 100 | 9 to 13; 96 to 98 | 0 to 1.1; 99 to 100 | 9; 99 (the cap alone) |

The cap falls while there is loss and every packet waits 7 ms. With 3 ms it also fired on a radio's jitter, and left 368 kbit/s of 1,000 at 15% loss.
A shallow buffer still swings between idle and overflowing. The test's bound of 20% there only guards against the collapse.

## What went wrong on the way

- **Chromium stops gathering at the first check that succeeds.** Through TLS only 4 to 9 of the 12 connections opened. The SDK now withholds the relay's candidates until all are open, or for 600 ms after the first. At 8% loss, 8 to 11 then opened.
- **The shorter span took a radio's stalls for a queue.** The student got 89 kbit/s at 15%. A queue now counts only once it has stood for 300 ms.
- **The ceiling rose by 25 kbit/s a second,** so one backlog of a few connections cost the tutor several decibels for half a minute: 34 to 39 dB in five runs. On a bond it rises by 150.
- **One run showed a level queue of 87 ms on an idle link.** TURN dates a packet early after a pause of the process, the more so the longer its connection has rested, and that would pass for the least delay (reasoned, not traced). The estimator now gets the time of reading. This and the last change were measured only together.
- **A bond wears out.** The relay must reset a connection whose kernel holds a packet for 2 s, and a browser opens no other. At 15% that took one connection in about 40 s, and at 8% none in 56 Go lessons of 48 s, and two in 24 browser runs. Letting the kernel hold packets longer would weaken the wait after a takeover, so the SDK reconnects when a third is left. An ICE restart could refill it with no gap, and is untried. [It was built later](growing-a-bond.md).
- **Beyond a proxy, the relay's kernel sees no loss.** A jump in the media's delay starts the turns too, but they are then blind downwards. One run of `school8`, with the loss before a proxy: 1.9% frozen, 38.6 dB and 405 ms down, and 3.4%, 39.6 dB and 330 ms up.
