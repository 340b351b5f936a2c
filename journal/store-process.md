# The store's member in a process of its own

**Problem.** Three faults were reproduced on 38a3309. With full disks, etcd's fatal log ended the whole relay. A member on a slow disk
restarted itself, and then waited 129 s for a dead node to compare disks with. And with all disks slow, most calls failed.

## Where the member runs

| Option | Outcome |
| --- | --- |
| Hook the fatal log, and stop etcd in the process | Not built. etcd calls it with locks held and does not expect it to return, and a bad page still crashes the runtime. |
| A second service for the operator to run | Not built. It ends the single binary, and nothing would know that the disk had stayed in place. |
| **A child of `serve` (kept)** | The parent holds the port and the directory's lock, and restarts it. |

The child is the same program under another name, chosen in a package's `init`. So a test binary is its own child, and every test of the store runs the real arrangement.
A killed node's child holds the port for a moment longer, so the next start waits up to 2 s for it. The lab signals a node's process group, as a fault
of the machine would, and adds up both processes' CPU and memory. The audit kills only the parent, and waits for both.

**The parent vouches for the disk.** It tells each new child how far the last had applied the log. A disk that is sound and has come that far is
used without the others. Where they have a quorum the child still takes a copy, because a crash may come from damage that the check cannot see.

**A full disk.** I expected a crash and a back-off to be enough. But the log is allocated ahead, so each child served until its first commit and died again, and a
minute of calls never met three refusals in a row. The child now asks for 16 MB first. At first it exited if that failed, which would have kept the others
from starting after a power cut, so it waits and answers surveys. With three full file systems, a call went on, no room moved, and the
store was ready 2.2 s after there was space. For up to 10 s after a disk fills, changes are still acknowledged, and they are safe in the log.

**The quota** was etcd's, which goes by the file's size and then refuses deletions too. Ours goes by the pages in use and refuses only new records.
Its first version also refused the sweep's first mark, so nothing could ever be freed. Defragmenting was not built, since free pages are used again.

## Slow disks

Three nodes each had an ext4 loop device with capped writes, and made 10 rooms a second. Each cell is one run, and the runs vary a good deal.

| | 38a3309: timers 30/300 ms, commits every 0.1 s | 50/800 ms, commits every 2 s | **50/800 ms, every 10 s** |
| --- | --- | --- | --- |
| All sync in 200 ms: calls refused | 139 of 229 | 5 of 228; 18 of 228 | 5 of 227 |
| Then the leader is killed: the first success, 3 kills | 2.5 to 4.6 s | 2.3 to 2.6 s; 2.6 to 4.9 s | 1.9 to 2.7 s |
| Calls refused in the 8 s after those kills | 173 of 237 | 64; 72 | 36 |
| One syncs in about 380 ms, and another node is killed: calls refused | 141 of 148 | 9 | 7 |
| The same at 600 to 690 ms | | 125 of 148 | 81 of 149 |

I had blamed elections, but the old timers caused none while all three ran. The database's commits were taking the disk from the log. With fast disks, calls
are back 0.8 to 1.5 s after the leader's death (16 kills, median 1.0 s). The rarer commits cost nothing at 2,000 joins a second: the p99 was 98 ms against 267 ms, in one run each.

The short timeout had also deposed a leader with a slow disk, within 0.6 s. With the long one it stays. So the rule that made a starved leader resign now watches the
member's own reads, which covers both causes, and takes 2 to 4 s. A member resigns once in a slow spell, and not when the quorum needs it anyway.

**What the rarer commits broke.** A new store names its members only in the log until its first commit. If all crashed before that, each waited for ever for a copy that
named them. The window had been 0.1 s. At 10 s the history test hit it, and the members are now read from the log too.

## What could be deleted

| Guard | Outcome |
| --- | --- |
| Our parser of bbolt's pages | Deleted. bbolt checks and walks the file in a short-lived process, with limits on its stack and heap to end a loop. |
| The check of each page's count | Kept, in 25 lines. A count that is too low hides records from both bbolt's check and the checksums. |
| Restarting a member that is stuck | Deleted. It treated [a cause that is cured](store-rejoin.md), and made the slow disk's fault worse. |
| Stopping and restarting etcd inside a process; a stopped donor's copy of its own file | Deleted. |
| The survey, the copy and the rewritten log header | Kept. They are the promise about old disks. |
| Passing over a donor whose copy is bad; thinning heartbeat replies | Kept. A process boundary does nothing for either. |

The aim was a much smaller package, and it was missed: 1,926 lines became about 2,190. Supervising a process takes more than the parser did.
All 2,366 cases of a bad sector, a flipped bit in a page's form or a wrong count were found or harmless (`go test ./internal/store/member -sample 9999`).
A count inside a bucket that is too small to have a page of its own is no longer checked. Those hold etcd's bookkeeping, or the first kilobyte of a new store's records.

## Evidence

| History test | Faults | Calls | Removals | Result |
| --- | --- | --- | --- | --- |
| 3 nodes, 3 minutes, now also with members killed while a node is dead | 54 | 16,644 | 155 | linearizable |
| 5 nodes, 3 minutes | 63 | 19,412 | 194 | linearizable |
| Power loss on one machine, two runs: 24 of one node, 12 of two, 26 of all | 62 | 96,919 | 549 | linearizable |
| Three separate machines, 5 minutes, with real power losses of one node at a time | 34 | 98,760 | 571 | linearizable |
| The same for 12 minutes, on one core each, with the store's identity and takeovers through the store: 11 of one node, 3 of two and 5 of all three in turn | 32 | 87,785 | 1,075 | linearizable |
| The same for 6 minutes on 48f9ea8, on two cores each: 10 of one node, 1 of two and 6 of all three at once | 17 | 27,529 | 335 | linearizable |

The history test seldom changes a room just as it is taken over. So beside the last run, nine running lessons were each changed about 40 times a second, and a watch of the store saw at least 8 takeovers lose to a change.
None of 47,200 reads of those rooms showed less than had been acknowledged or read before, a falling epoch, or two owners of one epoch.
That load overwhelmed the store, whose file grew to 260 MB. The last four restarts of all three nodes took 10, 14, 15 and 25 s to a quorum, and we did not find out why.

For a power loss on one machine, each node's ext4 file system was shut down without flushing its journal (`EXT4_IOC_SHUTDOWN`), and mounted again. That drops unsynced writes,
but the kernel still closes the sockets.

**Joint gains.** These were measured only together, so no part's own share is known: the columns that change the timers and the commit interval at once.
