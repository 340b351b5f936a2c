# Taking work off etcd's applying thread

## Problem

[Fewer writes](rush.md) gave 1.3 times 9cdb8be's whole lessons a second, where the target is two. **It is still missed: the gain is now 1.5 times.**

A profile of the applying thread, with 30,000 rooms, showed 22% in the B-tree of keys, 11% in finding and waking watches, 11% in decoding, 8% in bbolt's puts and 8% in its commits.
The thread also stood still through both syncs of each commit, which no CPU profile shows.

Smaller or fewer copies would change what standbys can trust, and need a new layout. All that was tried here stays inside one member, so nothing that is stored or sent changed.

## Options

75d9018d6 has all three. Each reaches private fields of etcd, so each had to gain a tenth by itself to stay.

| Part | What it does | Outcome |
| --- | --- | --- |
| Buffer | New records stay in memory, and another goroutine commits them. Every commit takes them along with the number of the last applied entry. | Kept |
| Index | A hash table answers for a key's present, and the tree is updated in the background. It needs a cast of a private interface. | Dropped, and [later kept](one-store.md) |
| Watches | They are told in the background. A progress notice waits for that queue. | Dropped |

Each by itself, on eight shared cores with 100,000 rooms, 400 relays and a profiler, one run each:

| | The thread's CPU, % of the members' | A change's p99 at 580 a second, ms | At 756 |
| --- | --- | --- | --- |
| None | 27 | 389 | 779 |
| Buffer | 21 | 104 | 173 |
| Index | 18 | 211 | 818 |
| Watches | 22 | 113 | 832 |
| All | 11 | 83 | 482 |

Those cores were nearly full, and a member's whole CPU did not fall. So the choice was made on 32 EPYC cores, with 300,000 rooms, in turn:

| | Lessons a second within 100 ms | p99 at 756, ms | At 864 | At 987 |
| --- | --- | --- | --- | --- |
| 9cdb8be | 580; 580; 508 | 1,938; 681; not run | | |
| **Buffer** | 756; 864; 987 | 30; 73; 27 | 146; 55; 148 | 297; 360; 88 |
| All | 1,473; 987; 864 | 29; 33; 28 | 54; 38; 78 | 32; 48; 444 |

A run's figure is its highest step that passed. The buffer's 987 and the 1,473 each came after a step that missed. The members' routine check of their disks was off in all builds.
9cdb8be has no events, and ran with `-standby-changes 60`. The host withheld 43 to 65 CPU-seconds from each pair of our runs, and 2 to 21 from one of 9cdb8be.

The index and the watches together gain 14% at the median, which is within the spread. Neither ran alone on that machine, so they went as unproved, and may well be worth having.
The build without the buffer did not run there either. It had carried 662 three times on another such machine.

With a sweep every 20 s, 150,000 rooms and 200 to 442 lessons a second, the worst step's p99 was 575 ms with no part and 110 ms with all. That is one run each, on eight cores.

## What went wrong

- **Reads within a write became dear.** Such a read must leave no bbolt transaction open: a commit that grows the file waits for it, while the write may wait for that commit. So it copied what it read.
  But the guard looks at all records of a revision, and a takeover has 125. In a zone's loss on 40 machines a transaction then took 3 to 8 ms. With only the wanted record copied it took 0.4 to 1.2 ms.
  Both runs had all three parts. The benchmark has no conflicts, and never showed it. Such a read still waits for a commit in progress, unless its record is recent.
- **The first comparison with plain etcd ended the process,** also with no part of ours. It wrote one key twice in a transaction, which etcd refuses only in its gRPC layer.
- **Leases are refused,** since etcd ends one under a lock that a buffered write does not take. Nothing here uses them.

## Checks

`member/pipeline_test.go` gives a member and plain etcd the same random calls, through compactions, defragmenting and snapshots. Each then starts from a copy of the other's disk, taken while that ran.
Calls stayed linearizable through 27 faults, in a build that committed every 20 keys and kept so short a log that members were sent 7 snapshots. The upgrade from 9cdb8be and the roll back passed too. Each ran once, and once more with all three parts.

## What is left

- Time the index and the watches, each with the buffer, on a quiet machine with longer steps.
- A snapshot still commits on the applying thread, once for each 32 MB.
- A member's other CPU is spread thin, with 17% in system calls. Fewer calls are the next lever.

## Under real kills

A model tester recorded 722,000 acknowledged writes to three nodes, through 48 kills, 16 pauses, 4 snapshots and 15 swaps with the last release. None was lost, and the members' records matched in all 10 comparisons.
The same rig caught a planted race in the commit within 12 s. Power loss was not tried.
