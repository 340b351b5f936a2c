# Thresholds: shards and connections

These are the exact rules behind [the manual's page](../../docs/architecture.md), with their reasons, as of cluster version 4. The code has the last word.

### Pauses

| What | Limit | Counter (`brightrelay_socket_…`) |
| --- | --- | --- |
| A packet that waited in the socket | Dropped after 300 ms. | `packets_dropped_total{reason="stale"}` |
| A packet in the media core | Not sent once its publisher has sent nothing new for 2 s. With the next row, that bounds [the wait after a takeover](../../docs/cluster.md#a-takeover). | `dropped_queued`, among the media core's counters |
| A packet in a batch | Dropped after 500 ms at most, and its tokens are taken back. | `sends_stale_total` |
| A resend | Dropped if under 2 ms of its age limit is left, by the clock right before the system call. The slowest recent call adds to that, up to 40 ms, and so does [the device's queue](../../docs/kernel.md#the-devices-queue). | `resends_expired_total` |
| Any packet that expires during that call | [The deadline filter](../../docs/deploying.md#the-deadline-filter) drops it if under 1 ms is left when it reaches the device. A first send's tokens are taken back. | `sends_filtered_total` |
| A resend that expires there, with no filter | [Its write fails](../../docs/kernel.md#without-the-filter). One whose call succeeded and ended late may have left late. | `resends_expired_total`, `resends_in_gap_total` |

The kernel stamps arrivals by the wall clock. If that steps, a waiting packet is given the earlier of
its two possible times.

## Shards

A packet gets a repair record only once it is in trouble. A room frees a packet once every viewer has confirmed it and no new view could start from it, and otherwise at the age limit.

A shard with no media to carry does not tick. It sleeps until a packet or a command arrives.

`serve` raises `GOMAXPROCS` to half as much again as the shards, so that signalling runs while they
are busy. Unless `GOGC` is set, it also gives the collector 25% headroom, or about 64 MB if that is more, and up to 100% while signalling makes collecting costly and packet history is under a sixth of the heap.

## A connection

- **A new address.** An authentic packet from it draws a check. So does a signed check, if the old address is silent. The path moves when the reply comes from that address, on a standby too. A replayed packet moves nothing. A new packet from an address that has sent a check moves the path at once. If the same packet then comes from the old address, the path returns, and moves only by replies from then on.
