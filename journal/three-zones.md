# A room in three zones, and slow repairs

## Problem

On [forty relays](whole-peak.md) a zone's loss rewrote every room twice, and gave every person a new connection, all at once. By counts on nine relays, that is 59,000 writes and 77,000 handshakes at the peak.
Only a fifth of the first writes were takeovers. One room in ten lost both standbys, since they could share a zone, and the throttle for a slow store exempted those.

## Decision

- A room's second standby is in a third zone, among relays that are otherwise as fit. Balancing restores that when a zone returns.
- For 12 s after a zone falls silent, a room that still has a standby is left alone. That is 10 s and the time to notice.
- Then, until 150 s after the zone's return, such rooms change at 240 a second in the cluster and 20 on a relay. The same pace holds while joins wait for a slow store, when nothing is changed for balance.
- No load is evened out for 30 s after a zone has fallen silent.

That replaced `busyPerRound`, `busyClusterPerRound` and `settlingSlower`.

In the simulator, with 12 relays and 614 to 723 rooms, the 10 s after a zone's loss had no new connection. Each room cost 0.73 to 0.77 writes, 0.7 mirror calls and 0.9 dials, and the worst resume took 1.1 s.
A prototype on nine real relays with 300 rooms had made 82 and 93 writes in the first 3 s, against 455 and 482, and no connection, against 700 and 738. The code as built has not lost a zone of real processes.

The third zone and the pace were measured only together. Without the first, one room in ten cannot wait.

## What failed

| Tried | What happened |
| --- | --- |
| The slow pace for every room that has a standby, at all times | A relay was cut from its clients, and another died 2.4 s later. Its rooms had yet to put the first behind their other standby, so it took them, and 31 people were silent for over 3 s. |
| The same, but at full pace where clients reach only the second standby | 12 still were. The owner learns of the cut sooner by its peer's report, which acts through balancing. |
| The slow pace for every room with just one standby | Among 40 relays, one that had returned took 104 rooms, and mended 8 a second. Its rooms still changed after 20 s. |
| Evening out during the rest | It moved rooms to their only standby 6 s after the loss, and those then needed a new one at once: 31 connections among 124 rooms. |

So the pace is slow only when the whole cluster has work. One relay's death is a fourteenth of a zone's, and is repaired as before.

Evening out also moved 10 rooms in one seed of the test for blips between zones, as it had with the prototype. It began when a difference had lasted its 15 s. Whether the new standbys made that difference was not found out. The 30 s of quiet cover it.

## Cost

For minutes after a zone's loss, two rooms in three have one standby, which may be listed behind a dead one. A second death in that time leaves some rooms with none for a moment. Load evens out later after a blip.
