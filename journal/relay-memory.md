# A full relay's memory: traced, and only 2% won back

## Problem

`capacity` allows a relay and its member of the store 700 MB at their peaks. fcaff98 took 555 on 14 cores. After [the dense core](dense-core.md) it was 691 and 706 on 12.

## Where it is

No one thing holds the rise. 9cdb8be already took 525 MB for 3,616 of the 4,500 streams, or 590 to 630 for all of them (computed).
These are from a heap profile of the full relay, on 12 Zen 3 cores. The collector adds a quarter to each.

| Holder | MB | New since 9cdb8be? |
| --- | --- | --- |
| Packet history, with its spare pages | 102 to 117 | No |
| Inboxes | 47 | Half. Resting rooms gave each shard a second list, and stalls grew both to their limit. |
| Windows: streams' logs and peers' ledgers | 32 | No |
| Repair records | 19 | They replace rings that were larger. |
| Connections' buffers and inflaters | Over 24 | In part: a posted dial has a connection of its own. |
| Subscriptions, sessions and peers | 32 | About half: their rings' ends and keys now lie inside them. |

Two more showed in smaller runs:

- **Stacks, which no heap profile shows.** A bonded WebSocket has two goroutines where there was one. With 820 people and thinned media, on overloaded cores, stacks took 24 to 27 MB against 9cdb8be's 11 to 13. With 2,460 they took about 57 against 35.
- **Compressors of a megabyte each,** in two new `sync.Pool`s, for tickets and the control channel. After a rush on three cores, all compressors held 20 MB against 8.

## What was tried

| Change | Its own gain | Kept |
| --- | --- | --- |
| One list of inboxes, each reused as soon as no media waits in it | Inboxes fell from 47 to 33 MB. | Yes |
| At most four idle compressors of each new kind | Bounded at 8 MB. No gain in the peak could be told apart. | Yes |
| No copy of a room's devices in each upkeep | About 5 of the 390 MB that a run of 900 streams allocates, and at most 3 of its 1,755 µs (both from profiles before the change). | Yes |
| Those three together | The peak fell from 706 MB with 4,370 streams to 697 with 4,496, in one run each. | |
| Keep the collector lean until history is under a tenth of the heap, and not a sixth | 690 and 696 against 697. | No |

`sim` sends the same packets before and after, on `lossy`, `thin` and `first-call`.

## Wrong guesses

- **That the collector's rule had tipped.** In a rush of 1,500 streams, history was 22% of the live heap. Under a sixth the headroom may double, which had once caused just such a rise. But the full relay's trace showed the lean quarter from 170 MB of live heap on.
- That compressors would grow with the cores and stay. In the full relay's profile they were not among the twelve largest holders.

## What is left

The margin is 1%. Serving a bond's messages from its two readers would save a goroutine a person, or 20 to 40 MB. Giving idle inboxes back would save about 15, and a headroom of 15% about 40, for more collections in a rush. All three are computed, and none was built.
