# The store: etcd, and a guard that trusts no disk

The member has since moved to [a process of its own](store-process.md), which replaced the page parser and the restart of a stuck member.

## Why etcd

Rooms need compare-and-swap, watches and a quorum, inside one binary or run separately. Before any
product code, embedded etcd 3.7.4 was measured with three processes on six cores:

| | |
| --- | --- |
| Compare-and-swap, 64 writers | 12,000 to 14,200 a second, p99 13 ms |
| Moving 750 keys | 15 ms in six transactions; 870 ms one by one |
| 40 watchers, each on its own prefix; all on everything | 10,000; 4,400 writes a second |
| Writes resume after the leader is paused, 50/500 ms timers | 0.72 s hedged; never, without deadlines |
| A lease shows a death after | 1.0 to 1.5 s, and 2.1 to 2.8 s if the leader died too |
| The binary grows by | 23 MB |

hashicorp/raft would have left us writing watches, transactions and a client protocol, with no external
option. NATS JetStream has 4 to 9 s election timeouts and syncs every two minutes by default. Neither was run.
The figures set the layout: each room's record is copied under its relays' own prefixes in the same
transaction, so a relay's watch does not grow with the cluster. That triples the bytes. Leases are not used.

## The problem

Raft assumes that a member remembers what it acknowledged. With one member back on an old disk and another
lagging, plain etcd lost acknowledged keys in 10 trials of 10. Under a live leader it panics instead
(`tocommit is out of range`). Nothing on a disk says that it is old.

## Options

**Remove the member, add it as a learner, promote it.** This is etcd's own way, and was measured first: 24 of 24
rejoins kept everything, 16 in under 0.9 s and the worst in 6.9 s. It was not built into the product, for three reasons.
Every restart changes the membership, so a second crash in the middle leaves a configuration of two that
the guard would have to repair. etcd refuses the change until the survivors have been connected for 5 s. And
a learner needed dummy writes in order not to spin.

**Hold back votes until caught up.** This is the least work at run time, but etcd has no hook on raft messages.

**Take the state before etcd starts (kept).** The member keeps its ID. It copies a peer's database and log,
writes its own ID and a vote for itself into the log's header, and starts as if that had been its disk. It
follows the idea of Viewstamped Replication's recovery.

- With a quorum running, the donor first commits a write. The asker is not running, so that write follows every entry
  that it once acknowledged, and no election that it once voted in can still be won.
- Without one, enough members must be present for every old quorum to overlap them twice: 3 of 3, or 4 of 5. The
  most complete log wins, in a new term. A test tries every quorum, bad disk and set of members present.
- The new state is built aside and renamed into place, so a crash during it leaves nothing to undo.

It costs a full copy at every restart, even of a good disk, and some knowledge of etcd's files (`member/disk.go`, `pages.go`),
which an etcd upgrade must recheck. The guard has to answer before etcd runs, so the member owns its port and does
not use etcd's `embed` package. That also left one port where etcd has two.

| Store | From start to ready |
| --- | --- |
| A few hundred rooms, on separate machines after power loss, 77 starts | 0.4 to 2.9 s, median 1.4 s, with the wait for the others |
| 300,000 rooms and six minutes of peak writes (2.7 GB), from an empty disk | 50 s: 17 to copy, the rest in etcd's own start |

We chose safety over availability in one case. With one of three down, a second that restarts waits for the first,
though its disk is probably good: the two present could be the bad disk and the laggard. There is no override flag.
A blank stand-in for the lost machine ends the wait, and is safe, since it is then the one bad disk.

## A member that does not catch up

The audit found that [a member could stay behind for over 25 s](audit.md#the-slow-rejoin) after a cut. Three changes to
raft's traffic had not cured it. The guard already catches a member up in about a second, so a stuck one now stops its
etcd and goes through the guard again, inside the running node (`member/stuck.go`). That treated the symptom, and is
now the last resort: [the cause](store-rejoin.md) was found later. To the others it is a kill and a restart, so the guard's argument is unchanged.

A needless restart can cost availability, so all of these must hold for 3 s, plus 1 s for each 50 MiB:

- Its own linearizable read fails.
- A quorum of the *others* each pass one. One answer is not enough: with one of three down, the stuck member's
  heartbeats confirm the leader's reads, and its restart would stop the store until the third was back.
- It hears a leader. Time without one does not count, since no copy mends a cut.

A copy of the audit was changed to cut only the store's leader, both ways, for 5 to 6 s. Each time runs from the end
of the cut until the cluster has been whole for 0.7 s. The machine was busy: runs shared 16 cores, up to three at once.

| Build | Cuts | Whole again after | Restarts | Runs that passed |
| --- | --- | --- | --- | --- |
| Before, 5 nodes | 7 | 2.9 to 15.6 s; 2 not in 25 s | | 1 of 3 |
| After, 5 nodes, the same seeds | 16 | 2.5 to 7.2 s | 13 | 3 of 3 |
| After, 4 nodes | 6 | 2.0 to 6.5 s | 4 | 1 of 1 |
| After, 3 nodes, 2 rooms, under the race detector | 5 | 2.2 to 11.5 s | 4 | 1 of 1, with no race |

What is left: if a second of three members dies in the second that the copy takes, the store waits for it, as after any
restart. A member that is stuck while the quorum needs it gets no help. The allowance for size comes from the 50 s start
above. With 30,000 rooms under load, [the restart did not help much](store-rejoin.md).

## Evidence

`internal/lab/control` checks histories of HTTP calls with porcupine, and removes pupils in mid-call.

| Run | Faults | Calls | Removals | Result |
| --- | --- | --- | --- | --- |
| 3 processes, 4 minutes | 128 | 67,958 | 331 | linearizable |
| 5 processes, 4 minutes | 128 | 61,537 | 369 | linearizable |
| 3 processes, 5 minutes, with the final hedging and timers | 152 | 95,044 | 453 | linearizable |
| The guard taken out, 3 runs | | | | all failed within 20 s: lost rooms once, etcd's panic twice |
| 3 machines, real power loss and partitions | 44 | 82,748 | 415 | **one room not linearizable**: see [store-writes.md](store-writes.md) |
| The same after the fix: 11 power losses of one node, 11 of all, 26 partitions | 48 | 237,401 | 1,428 | linearizable |

The runs on separate machines came before the changes to hedging and to the election timers.

## A garbled sector

The audit's 134th restart of all nodes with one damaged disk stopped the store for good. That disk had the longest log and passed our walk of its database, so a
second member copied it, and both crashed on a key out of order. I had taken a walk that bbolt survives for a check. bbolt has checksums only for its two meta pages.

| Option | Outcome |
| --- | --- |
| bbolt's `Tx.Check` | It finds bad order, but no bad value. On damage it also leaves a goroutine reading the unmapped file, and our test crashed. |
| A checksum in each record | It does not cover etcd's revisions. Built later: see below. |
| Compare hashes of two members' databases | They differ by revision and compaction, and two that disagree name no culprit. Not built. |
| **Check the form of every record,** and find each key by search as well as by walking | Kept. It reads about 550 MB/s. |

The test of this then failed one time in five: a zeroed sector can turn a small bucket into a branch that points at itself, and the walk never ends. That is now checked first.

The check found the audit's disk, and passed 124 others. Of 42,000 single bad sectors in a real 24 MB database, it found 37,836, and 4,094 changed nothing. Two changed one byte of
etcd's count of a key's versions, which we never read. A flipped bit inside a name or a number passed too.

The sampled test still failed now and then, while eight runs of all its 768 cases passed. The garbage depends on a page's place in the file, which changes from run to run. Trying only the sectors
that hold a page's last few bytes, in 60 files, failed 8 times, always alike: etcd's key `term` comes last in its page, and four random bytes passed for a name. No room's data was touched.
A database with an applied entry must now have that key, and none of 60 files fails.

## A flipped bit

That was a known wrong answer, and the guard made it worse: every restart copies a peer, so one bad bit could reach all members.
I had rejected a checksum as a new format. It need not be one: as the JSON object's last field, the first release ignores it, and a record without one still opens.
An `Update` that alters nothing compares without the sum, or an old and a new node could rewrite one room in turn for ever.

One random bit at a time was flipped in a 280 kB database of 200 rooms, and the live keys were compared:

| Check | Flips | A room wrong, lost or back | etcd's own buckets changed | Crashes |
| --- | --- | --- | --- | --- |
| By form, through bbolt | 40,000 | 12,664 | 48 | |
| With a CRC of key and value | 40,000 | 13 | 50 | 3 in 10 such runs |
| **That, and our own walk of the pages** | 320,000 | 66 | 345 | 0 in 8 |

The crashes were `found bad pointer in Go heap`, which no `recover` catches. bbolt copies a small bucket to the heap and follows its offsets with unsafe pointers.
The race detector's pointer checks had said so, and I had turned them off for bbolt as a false alarm (95a8af3). Another read made it print 700 MB of the heap into an error.

| Option | Outcome |
| --- | --- |
| Check in a child process | It survives a crash, but not an endless loop without a limit, and each program that embeds a member would have to be that child. Not built. |
| **Walk the pages with plain slices** (`member/pages.go`) | Kept. bbolt still picks the meta page. It is as fast: 2.4 to 2.6 s for 673 MB of half-kilobyte records, against 2.1 to 2.8 s. |

The walk also sees what bbolt's cursor hid. A page's keys follow its elements with no gap, so a wrong count, offset or size shows. Its own test found the exception, a count
flipped to zero. Calling a sound disk damaged would be worse than the fault, so it read 28,800 random trees and 147 disks from audit runs, and refused only the two that were garbled.

A review of the first version (ec54918) found five faults, four of them in what a member does *after* it has found damage:

- Two damaged members each counted the other toward a quorum, and both stopped (1 of 24 tries). A damaged one now does not count.
- A starting member kept choosing its nearest peer, whose copy it kept refusing. It now passes that one over.
- A watch took a bad record for a deletion, and the relay would have dropped the lesson.
- A store of one would not start, nor be salvaged, for a bit in a record long since replaced. Finding more damage had made it lose more data.
- A flip in the sum's own name turned the sum off.

A second review broke two of those fixes (d6abc12), and found an older fault:

- Letting a store of one start was worse. A flip in a record's *key* makes the record before it current, with a good sum, so an acknowledged write was undone in silence.
  It refuses again, and only the salvage goes on, naming every bad record.
- The watch skipped the bad event by asking again from the same revision, and so stalled until compaction. It now reads the whole prefix again.
- A running member with no leader, the longest log and a bad disk was chosen as the donor for ever (4 of 4). The one who refuses its copy now tells it, and it starts again and checks itself.

Left: all 66 were in the key of a deletion, which has no value to hold a sum. Asking that a deletion follow a write would find most, but fails on a half-finished compaction.
Most of etcd's own buckets are names that nothing reads, but one is the index of the last applied entry, which is checked only against the log's ends.
