# Claims against the store

Who may give a room to a standby: the room's own relays, or only the store? We built both. 38a3309 used the store, bcdecc3 used claims, and the store is back.
[The early election](early-election.md) won back most of the time that this cost.

## The first problem

A takeover was a write to the store. With every disk at 50 operations a second, one kill left 33 of 33 viewers late, at 4.3 s. When the dead relay led the store, the
election was on the path as well. But the write was also what kept acknowledged removals safe: a standby could only serve the record that it had just swapped.

| Option, weighed by argument | Why not |
| --- | --- |
| Make the write faster | There is always a slower disk. |
| A linearizable read in place of the write | After the leader's death it waits for the same election and syncs, and it fences no later change. |
| Every change waits for the standby too | A dead standby blocks changes, and taking it off the record does not take away its right to serve. |
| The standby may serve for some seconds after its last read | After any relay's death, changes to its standby rooms wait that long. If the store stays away, media stops again. |
| Clients confirm that they have left a replaced standby | It puts TCP on a lossy link in the way of every acknowledgement. |
| **A majority of the room's three relays** | It was built, as follows. |

## Design 1: claims

A change was confirmed by the owner and by either standby. A **claim** to the next epoch was made by the first standby, and **seconded** by either of the others. Both served by it at once, and wrote it afterwards.
Any two such pairs share a relay, which handed the claimant its newer record, and confirmed no change until the store showed the claim. A room could fail over with no quorum at all.

To keep a change from waiting for good, a relay that had been without the store for 18 s ended each room that had lost a client, and its successor stopped waiting after 21 s. The shards sent only under a lease, so that a woken process forwarded nothing first.

It had a simulator, an audit, and a test for each rule. Drills on real nodes, which decrypt every packet at the client, then found media after acknowledged removals:

| Drill | Packets against a change | Cause |
| --- | --- | --- |
| Five nodes split two from three | 25,226 | Any answer from the store, and any peer that also lacked it, kept the old owner going. The new owner stopped waiting after 21 s. |
| One relay of four is cut from two of the store's members | 11,911 | Reads renewed its lease while its watch was stuck. |
| A cut-off node's link returns for a moment | 9,756 | That moment renewed the lease. |
| A seconder restarts while the claimant is cut off | 2,877 | It kept the claim in memory. We had known this, and dismissed it as two faults at once. |

Our wrong guess was that each of these needed one more rule. A Spin model of the mended design then found more. A owns the room, and B and C stand by.

| Counterexample | What happens |
| --- | --- |
| Replaced standby | A replaces C with D, who confirms a removal. B and C have missed both writes, and claim the old record. "Any two pairs share a relay" holds only while the three stay the same. |
| Replaced afterwards | C seconds B. A then replaces C with D, who confirms. It does not help that C does nothing once it is replaced. |
| Stale judge | C seconds B, stores the claim, and then confirms. The API judges by its earlier record, and never asks B. |
| Swap | A's swap of its standbys is in flight as it seconds B. C takes the same epoch through the store, and no list names B. |
| Empty list | A drops its clients from the record, and seconds B. With no clients, A is not asked, and C confirms. |
| Woken owner | B takes over and stalls. C takes over, with B as a standby. Everyone says `switched`. B wakes, and clients take its media for a takeover. This one needs no claim. |

Claims can be kept with four more rules, and the model fails without any one of them. The API reads again after the confirmations. Only the second standby seconds. A restarted one is no witness.
Changing a standby, or dropping a client, takes two writes and a standby's word. The largest search of that design had not finished after 145 million states. It is Raft's change of membership, built again for each room.

## Design 2: only through the store

[The manual](../docs/cluster.md#a-takeover) has its six rules, and [the model](../tools/model/README.md) finds no violation of them. It has no claim, seconder or lease, and no timer but the longest that a relay can hold a packet.
A trial of it was 294 lines shorter. The same four drills now find no wrong packet, in 40, 72, 162 and 90 lessons.

It costs three things. We accept them because a right answer comes first.

- **No room fails over without a quorum.** No single node's fault takes that away.
- **A takeover waits for one write,** and for an election if the leader died too.
- **A change can wait for good,** for a relay that never returns, if one of its clients vanished without a word.

Times to resume, as median and worst, in seconds. Each is one run of `bench` on three relays, on four to eight cores of a virtual machine.

| Fault | Claims | The store | With the early election and no read |
| --- | --- | --- | --- |
| Eight kills of the store's leader; 45 pairs at 15% loss | 0.57, 1.79 | 1.23, 2.33 | 0.61, 2.08 |
| Six cuts and a pause of the leader; the same pairs | 0.62, 1.73 | 1.22, 2.57 | 0.69, 2.26 |
| Four pauses of the leader; 24 clean pairs, and one disk of 50 operations a second for all members | 0.38, 0.45 | 2.06, 2.47 | 0.94, 1.05 |
| Four cuts from the clients, with the same disk | 0.65, 0.68 | 0.99, 1.39 | 0.96, 1.27 |

The last column's first two rows still had the read, which takes about a millisecond on those disks. Their worst times are a keyframe's luck on lossy links, and vary by half a second between runs: a later run of the eight kills, with both changes, gave 0.58 and 1.59 s.

### A wait that does not end

In the trial, with the owner killed for good during a removal, 7 of 86 lessons stayed pending. The removed member's dial had been refused, and its `leave` was thrown away with the socket.
Reading that `leave` left 1 of 89. It was still noted only on the node that got it, which need not be the owner, so that node now writes it to the store.

What remains is a client that goes without a word at about the time of the death. If 5% leave so, that is about one room in 750 for each relay that never returns.

| Option | Why not |
| --- | --- |
| Give up after some time | That is the 21 s wait. |
| A relay ends all calls when it has long been alone | With two nodes of three down, it ends the lessons on the third. |
| Do not wait for a sole remaining client | It is safe in the model if removed members' words do not count. But a deletion would still wait, so the operator's cure is needed anyway. |
| **Name the relay, and let the operator forget it** | |

The alert's gauge is read from the store by the silent relay's neighbours. A count on the owner would miss the rooms that have emptied since, which have no owner.
Forgetting used to ask only whether the called node heard the relay's heartbeats. That passes exactly the dangerous relay: one that is cut from the cluster and still serves. It now also asks the witnesses, the relay's public URL and its member of the store.

### The upgrade

Nodes of bcdecc3 still claim, and still stop waiting after 21 s, also for a new node, which has no lease.

| Option | Why not |
| --- | --- |
| New nodes refuse to second | Two old ones still second each other. |
| Give each room at most one old standby, and wait for it | Old owners choose their own standbys, and the 21 s wait remains. |
| Keep the lease and the standbys' confirmation until all are new | It keeps all that code, and is only as safe as bcdecc3. |
| **While an old node is registered, a change waits for every relay** | |

That needs no record to be right: a relay that has applied the change cannot act against it. With four old nodes and a new one that took the calls, the split gave no wrong packet in 30 lessons. Without the rule it gave 26,733.
The price is that changes to running rooms are pending while a node restarts, during this one upgrade. Nothing can make an old node's own acknowledgement safe, so the manual says to call upgraded nodes.

A new node marks its registry entry with a copy of its start time. A plain flag would outlive a rollback, since bcdecc3 writes back the fields that it does not know.

### What the stricter simulator found

With claims, the simulator held a takeover to 1 s on any disks. Held to that again, and to 3 s when the leader is lost, it found three faults that the quicker takeover had hidden.

- A standby kept its count of replies across a move, so the new owner's first report of a gap completed the proof against the old one. The room moved twice.
- A relay that its clients could not reach relieved a starved peer, because idle connections look ready for 8 s. The loser was no standby yet, so the room had nowhere to go.
- A standby that woke from a pause acted on a complaint although it had become the second, and so passed over a sound first one.

### A takeover in one write

The simulator's failing disks take 225 to 675 ms for a write. With eight times the seeds that CI plays, 12 of about 800 runs with faults missed their limit, all on those disks, and any change to the planner was likely to turn one of CI's seeds red.
In most of their traces the takeover lost its compare-and-swap to a change, and paid for a second write. After an election of three syncs, that is over 3 s.

| Option | Why not |
| --- | --- |
| Changes hold back while an owner is in doubt | The change that wins is usually on its way before the fault. The API's node also knows nothing of a cut from the clients. |
| Start again as soon as the watch shows the change | It gains nothing when the change lands just before the takeover. |
| Keep the owner under a key of its own | Every reader and watch would join two keys, for good, and the stored format would change. |
| **The losing transaction stores the takeover beside the record** | |

etcd runs a transaction's other branch when its comparison fails. That branch now puts a small *handover* under a second key, rewrites the record with its own value so that its revision rises, and returns both.
The raised revision voids every write in flight. Each later write reads both keys, applies the handover if it has the record's revision, and deletes it. So the standby can serve at once, and a second write, which nobody waits for, shows the move on the watches.
To the model this is the same single step as before. It costs each write one more key in its read, and no comparison. Earlier releases do not read that key, so it is not used while one of them is registered.

Each row adds to the one before, and is about 4,000 runs with faults. A change to the code also draws other runs, so small counts are rough.

| Change | Late resumes | Needless moves |
| --- | --- | --- |
| None, scaled from 800 runs | about 60 | not counted |
| The handover | 13 | 2 |
| It holds even if the failing owner has just made its standbys change places | 4 | 8 |
| A standby that has not heard from the store for a second reads first, and two corrections to the simulator | 1 | 0 |

Two of the needless moves were a write that had waited out a cut from the store. The other six were the simulator's own: it counted each of the reports that had queued during a pause, which a relay takes as one.
It also lacked the round of mirroring that a client's answer starts, which left a newcomer cold for longer than a relay does.
The last row's runs found one more fault. A node that was paused after it had read a new room called the lesson `full`, after it had begun elsewhere, and the client obeyed. No node can rule that out, so a client that is being served now ignores it.

**What is still missed.** On the failing disks 1 s cannot be met: the verdict takes 300 ms, or 600 ms after a cut from the clients, and the one write up to 675 ms. The limit there allows that write.
The one late run had a second fault, which killed the standby while its takeover was being written. A client that must join afresh also pays for writes of its own, which was late in 2 of 4,000 runs of an earlier row.
A read would do for a client that is still listed, but only if no write that drops it can be on its way. That was not built.

## Reservations are gone

A new room used to reserve its relays for a minute, so that the API could refuse it. Three hundred rooms for next week then filled an idle cluster, and today's lesson got `full`.
A room now gets relays at its first join. What the reservation also did was send the first joiner to the right relay. In its place, every node names the same first URL for a room, by its hash,
and that relay keeps the lesson unless it is an eighth fuller than another. That also brings a lesson's members to one node, which can then refuse all of them or none.
