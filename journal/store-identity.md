# A store's identity

**Problem.** An outside test followed the runbook: it backed up, moved all three disks aside, started a new store and restored it. Later one
machine came back with its earlier disk, and the cluster restarted. That disk had seen more elections, so it won the comparison of logs, and the two
others copied it. All 20 new rooms were lost, and a removed member's token worked again. A relay that was cut off during a rebuild had the same fault
one layer up: it only looked for a revision that went back, and a new store that had passed the old revision showed none.

Terms, log positions and revisions all start again in a new store. We had compared them without asking whose they were. etcd's cluster ID should have
stopped that, but we derived it from the keys and the addresses, so a rebuilt store had the same one.

| Where the identity could live | |
| --- | --- |
| A file beside the disk | It does not travel with a copy of the database, an external etcd has none, and raft does not look at it. |
| Only etcd's cluster ID, drawn at random | It keeps out a member that still runs. But the ID of a running store cannot change, so released stores would have none, and an external etcd gets the same ID whenever it is rebuilt from the same flags. |
| Only a record in the store | It covers every kind of store, but raft would still hear a member that ran through the rebuild. With the random ID taken out, waking such a member ended in a panic inside raft. |
| **Both (kept)** | The record, which the code calls the label, is written once, before a node's first call. |

**One founder.** A random cluster ID needs one member to found the store, and the others to copy it. The first by name of those present does so. Five members
may start with one absent, so two can found at once. A member without a leader therefore looks at the others every 1.6 s, and starts again if they have settled on another store.
The same rule brings back a member that was cut off during a rebuild. If that one is heard again before the new store has had a leader, the others
wait, as they do whenever most disks are empty and one is not. A first test met that by chance, and we kept it: the disk may be the last that holds anything.

**Which disk wins.** The most complete disk of the store that a quorum of disks belongs to. The later store cannot simply win, since that would rest on one clock and
one disk. But the majority cannot simply win either: two old disks would overwrite the last copy of the new store. So the time of a label only ever stops a start, and the operator decides.
Two old disks and one new look exactly like a rebuild that was given up, with one of its disks left behind, so no rule can tell them apart.

A disk without a label may be a member that has been down since before the upgrade. It counts towards a labelled store's quorum only if its log is
no further on than the labelled disk's, which must be so within one store. The label is also looked for in the log, since the database is committed only every 10 s.

**What we first missed.** The parent vouches for a disk to its restarted child by a log position, and a backup's cursor holds a revision. Peers hand each other records by revision, and confirm
changes by it. Each of these now carries the identity. And if a release did the rebuild, no disk has a label at the first start after the upgrade. Those disks are told
apart by two marks that they happen to have: the ID of the first call, until the log is cut short at 10,000 entries, and the revision of the first sweep, from the third minute on.
An old store beside one that is under three minutes old shows neither difference, and the manual says so.

**On the client's side,** every transaction reads the label too, and every write compares it, so a write that was planned on one store cannot land in another.
Checking once for each connection would be free, but misses a store that is replaced behind a gRPC proxy. A watch checks its member after it has opened, since any store would resume it at the same revision.
A page of rooms cannot go in a transaction, where etcd counts every later key, so it is read between two checks.

That costs about a tenth of the store's throughput. Three members and 64 callers shared eight EPYC cores, in three alternating runs. The last row also includes [a swap for each room](hot-room.md).

| | bcdecc3 | With the identity |
| --- | --- | --- |
| Changes a second, of rooms with three relays | 3,900 to 4,300 | 3,600 to 4,100 |
| Reads a second | 16,300 to 19,300 | 13,700 to 16,400 |
| From empty disks until all three are ready | 0.4 to 1.3 s | 0.3 to 0.5 s |
| Changing 750 rooms at once | 44 to 58 ms | 61 to 64 ms |

**A stale read is no rebuild.** Some releases of etcd can answer one linearizable read from the past after a pause, and one such answer ended the node. Waiting for a second
one would miss a store that went back and then caught up. So a doubtful answer is followed by the transaction that gives a store its label. That goes through the log even when it writes nothing, and cannot be stale.

## Trials

Real nodes on loopback, one run each. Each made a store, restarted it twice, rebuilt it, removed a member and made 20 rooms, and then restarted with the earlier disks.

| The first store, and the second | Earlier disks | Result |
| --- | --- | --- |
| Both by this program | 1 of 3, with all restarted or with one left running; 1 of 5 after growing | Nothing lost |
| By bcdecc3, and by this program | 1 of 3, started last or 2 s before the others; 2 of 5 after growing | Nothing lost |
| Both by bcdecc3, upgraded node by node or all at once | 1 of 3 | Nothing lost |
| Both by this program, or both by bcdecc3 and then upgraded | 2 of 3 | The members wait, and name the later disk |
| Both by this program | 3 of 5 after growing | The same |

**Found on the way.** Copying the founder made a rare failure common enough to see in the tests: etcd exited with `file already locked`. A checker that is forked while the new log is open holds its lock
until it has started. The log is now written under `syscall.ForkLock`, and 360 foundings of three members in one process then passed.
