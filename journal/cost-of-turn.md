# What a stream on TURN costs

## The problem

Nobody had timed it. `tools/rig/veth --bench-flag --turn` with 25 pairs gave **40 streams a core,** where pairs on UDP make about 300. So a tenth of the people behind firewalls can be nearly half of a relay's work.

These are µs for one second of one stream, on a busy Xeon and without TLS. It has about 460 packets, each of which is handled alone.

| | µs | Needed for TCP |
| --- | --- | --- |
| The polling threads, with TCP's input | 2,530 | Yes |
| `read` and `write` | 2,160 | Yes, though fewer would do |
| The shard, without its socket | 1,780 | Yes |
| Loopback, from TURN to the shard | 2,990 | No |
| Loopback, from the shard to TURN | 2,740 | No |
| `ppoll` and `TCP_INFO`, which date arrivals and keep packets out of the kernel | 2,860 | In part |
| pion's copies and look-ups, our addresses, and the bond's hand-over | 4,800 | No |
| Go's scheduler and collector | 2,350 | No |
| All else | 1,980 | |
| **All** | **24,190** | **About 7,000** |

## What was done

| Change | Gain by itself |
| --- | --- |
| No allocation of ours for a packet: no closure for a question to the kernel, no address, no stamp | 1.05, 1.12 and 1.09, sharing one core |
| Incoming media goes to its shard in memory | 1.11 and 1.04 by the relay's threads, and 1.23 and 1.16 by its core, side by side |

Together with [the cheaper readings](queue-readings.md), a quiet EPYC core went from 46, 48 and 47 streams to 60, 61 and 54.

The inlet is only another way for the same stamped bytes, so ages are counted as before. It wakes nobody, which is why checks and handshakes keep the socket. The shard only tries its lock: the thread that holds it may have lost its core to that very shard.
Part of the gain was unexpected. Go's poller watches every socket for room to write, so each `sendto` on loopback had woken it.

## What stands in the way

A stream on TURN still costs almost six times one on UDP.

The way out could be in memory too, for about 12% (computed). Replies to checks would have to take it as well, or a handshake could overtake the reply that puts a connection into its bond. The allocation's socket would then serve only tests, so this belongs with a rewrite of those.

The limit needs more: a loop that serves all connections once a tick, and writes a tick's packets to each in one call. That replaces pion's data path, and changes how TCP sees the media, so [the lossy links' figures](bonded-turn.md) would have to be taken again.
