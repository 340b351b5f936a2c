# The read index, by a question between members

## Problem

At the peak the members' machines were 60% idle, yet a call from a member's own node took 10 to 25 ms in the rush, against 5 at rest. Beside disks that sync in 0.2 s, a read through the quorum took twice as long as a write.

etcd confirms a read with four raft messages: to the leader, a heartbeat, its reply, and back. Each leaves from the loop that also syncs the log, so under writes each waits for a sync. A member has one such round at a time, and the next begins only when the last is applied.
Those messages were also most of a member's packets. In a quiet run on nine relays, raft's streams had 47,000 segments with data, and the busiest nine connections of clients 10,000.

## Decision

| Rule | Why |
| --- | --- |
| A member asks others for their term and commit index, as raft has them in memory, by HTTP on a kept connection. | That waits for no disk. |
| The leader's commit index counts once a quorum is in its term, and it has applied an entry of that term. All of it is observed after the read came. | An election needs a vote from every quorum, and a voter first leaves its term. So no later leader had been elected when the read came. |
| Of three, a follower asks only the leader. | The two are a quorum. |
| The read then waits until its member has applied that index. The next round does not wait for that. | |
| After 50 ms, or if the last question failed, etcd's own way runs beside it. | A member of an earlier release does not know the question, and raft's streams may work where a call does not. |
| A member whose log has stood still for 0.8 s gives no standing. | Nodes take a read for proof that the store works. With frozen disks it would not be. |
| One question at a time goes to each member, and one each 50 ms after a failure. Rounds that overlap are 2 ms apart. | See below. |

Pages of lists, and a member's checks of itself, still go etcd's way. Nothing that is stored has changed.

## Results

`-bench Zone -rooms 1000 -relays 20 -rate 100 -reads 300` has two members. `strace` delayed each sync. These are two runs each, in turn, on three busy cores, before rounds were paced.

| A sync takes | | A read: median, p99 | A write: median | Failed reads; writes |
| --- | --- | --- | --- | --- |
| 5 ms | Before | 17, 79 ms; 22, 76 | 18; 20 ms | none |
| | After | 4, 26 ms; 7, 93 | 13; 19 ms | none |
| 200 ms | Before | 1,254, 2,288 ms; 1,153, 1,843 | 550; 532 ms | 14 and 0; 3 and 1 |
| | After | 7, 474 ms; 118, 458 | 539; 571 ms | none; 0 and 69 |

With no delay, the same benchmark's packets fell from 102,000 and 93,000 to 74,000 and 69,000.

## What went wrong

- **Quick reads made writes seem late.** A node sends a call again after three times the mean of its answers, which reads now pulled down. 31 to 125 writes failed in four runs with 200 ms. Writes now have a mean of their own.
- **That did not cure it whole,** as the 69 show. On such disks a write takes 0.55 s at the leader and up to 1 s through a follower, which narrows a node's window. I infer that slow reads used to drive nodes to the leader by their copies. Sending writes to the leader was not built: its intake would then have to carry all of them. Followers now [forward proposals at once](bugs/slow-disks-refuse-writes-through-a-follower.md).
- **Each round dialled a member that was down,** with a handshake where the port still accepted. Handshakes were 7% of the members' CPU.
- **Rounds that wait for no sync are too many.** On loopback they made a whole lesson about 5% dearer for the members, so they are paced.
- **A test's cut let the question through,** since it knew raft's traffic by etcd's header for the sender. The answer was right, as the two members were a quorum. The question now has that header, and the test is unchanged.

## Not built

| Option | Why not |
| --- | --- |
| A leader's lease | It rests on clocks, and a paused process breaks it. |
| Letting all calls in by waves, each 5 ms | At saturation rounds are that far apart anyway, and a lone caller would wait for each. |
| A bound on the reads that a member runs at once | A read of an old record waits for a commit of the database, and would hold its place meanwhile. |
