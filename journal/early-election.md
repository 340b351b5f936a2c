# An election as soon as the leader's node is found dead

## Problem

Once [a room changed hands only through the store](claims.md), the median time to resume after the death of the store's leader went from 0.57 to 1.23 s. On three nodes, one death in three is the leader's.

| Where the time goes | Fast disks |
| --- | --- |
| The nodes' verdict | 0.3 s |
| Raft's timeout, which runs meanwhile: the earlier of two members' draws | 0.8 to 1.6 s, with a median of 1.03 s |
| The votes, a read and a write | A few milliseconds. On slow disks, about five syncs. |
| A keyframe at 15% loss | 0.25 s at the median |

So the floor is the verdict and the keyframe, and all the excess was Raft waiting for what our own detector already knew. Its timeout is long because a leader sends no heartbeat while it syncs. The nodes' heartbeats touch no disk.

## Options

Times are the median and the worst, in seconds, of one run each. "Kills" are eight of the leader, under 45 pairs at 15% loss. "Slow" is four pauses of the leader, under 24 clean pairs, with one disk of 50 operations a second for all three members.

| Change, by itself | Kills | Slow | |
| --- | --- | --- | --- |
| None | 1.23, 2.33 | 2.06, 2.47 | |
| **Campaign on the nodes' verdict** | 0.61, 2.08 | 0.98, 1.20 | Kept. |
| **Write from the record in hand, with no read** | not run | 1.76, 2.20 | Kept. With both, slow is 0.94, 1.05. |
| An election timeout of 300 ms | 0.69, 2.82 | not run | It is nearly as quick. But [we had such timers before](store-process.md), and with syncs of 200 ms they took up to 4.6 s to replace a leader. |
| Keep lessons off the leader's node | not built | | It idles a third of a three-node cluster, or does nothing when that is busy, and every election would move lessons. |
| Move the lead to the emptiest node | not built | | Evenly loaded nodes have no empty one. |
| Claims, for comparison | 0.57, 1.79 | 0.38, 0.45 | |

The gain of the missing read is within the spread of Raft's draws in that run. It is clearer without an election, in four cuts from the clients on the slow disk: 0.99 and 1.39 s became 0.96 and 1.27 s.

## How

Each node that embeds a member judges the other members' nodes, and passes its verdicts down the child's standard input. A member whose leader is named forgets that leader, and asks for pre-votes.

- **Not `MsgTimeoutNow`.** That is how etcd hands over the lead, and it skips the pre-vote. One node with a wrong verdict would then depose a sound leader, as a test shows. With `MsgForgetLeader`, it takes a quorum.
- **In turns.** The verdicts come within milliseconds of each other, and two members that grant each other's pre-vote split the real one, which costs a whole timeout. So the second by name waits 150 ms. Between two real Rafts on a simulated clock, with verdicts up to 100 ms apart, 44 of 300 elections split without the turn, and none with it.
- **Once.** A campaign that is repeated after a term has begun voids the votes that a slow disk is still syncing. etcd's own `Term` lags by that sync, so the member reads Raft's status through `expvar`.

Both the message and the status reach into etcd by side doors. `TestItTakesAQuorumOfSuspicionsToDeposeALeaderThatRuns` fails if a new version closes either.

The read had a second job: behind a partition it waited, and the cause was checked again afterwards. A write without it could land when the cut heals, and take a room from a sound relay. So it is skipped only if the store has answered since the owner fell silent.

## Calls went to the dead member

`failover` was still slower than with claims. Five faults of one kind at a time, under nine clean pairs on two cores, showed where. These are medians of one run each, in milliseconds, and vary by about 40.

| Fault | Claims | The store | Calls pass over a dead member |
| --- | --- | --- | --- |
| A cut from the clients | 714 | 681 | |
| A cut from the cluster | 478 | 494 | |
| A pause of the store's leader | 433 | 526 | 475 |
| A kill of the leader | 443 | 490 to 573 | |

So the write itself costs next to nothing, and the loss is in the leader's faults. During the election the live members refuse a call, and its next copy went to the silent one, which cost the 100 ms of a hedge.
The nodes' verdict now also takes that member out of a call's turn. A trace of the kills shows the rest: the election needs the later of two nodes' verdicts, which come up to 25 ms apart, and then 15 to 45 ms for the votes, a retry, the read and the write.
Beginning the election 100 ms before the verdict would hide that, but a stall of a tenth of a second could then depose a sound leader. It was not built.

## What it leaves

If only the member's process fails, or only the store's port is cut, the node's heartbeats go on and Raft's timeout applies. No media is waiting then. An external etcd gets no word either.
