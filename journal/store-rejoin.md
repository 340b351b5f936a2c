# Why a store member stayed behind after a cut

**Problem.** After a 5 s cut under load, a member could stay out of the quorum for over 25 s. The [audit](audit.md#the-slow-rejoin)
had a guess, three failed cures, and a restart that treated the symptom.

**The cause, by counting.** A throwaway build counted the messages on each raft stream, and had the restart turned off. In the
first second after one cut ended, the member sent 1,581 heartbeat replies. The leader then sent it 1,696 messages of about
400 KB in four seconds: 700 MB, for a backlog of 375 KB.

Each linearizable read makes a heartbeat, about 800 a second here, and they queue up for a member that is cut off. While
a leader is probing a follower, each heartbeat reply unpauses it, and it sends the whole backlog again, up to 1 MB (`raft.go`,
`MsgHeartbeatResp`). The member's first acknowledgement comes too late to stop that. So the delay is the product of the reads and the
writes that it missed.

The earlier guess was right. Its cure (8612ece) failed because it acted at the leader, and only after the first large message. By
then the heartbeats had been sent and answered.

| Option | Outcome |
| --- | --- |
| Drop repeated entries at the leader's stream | Not built: the leader would still encode each copy. |
| Change raft | The right place, but it means keeping a fork of etcd. |
| **The member thins out its own replies while it is behind (kept, 6913d0d)** | It knows before the cut ends: its own reads have stopped succeeding. One reply in 15 ms still answers each timed heartbeat. |

The same commit keeps 40,000 log entries where etcd keeps 5,000, so that a cut at peak load does not end in a copy of the
whole database. That was by arithmetic, and was not measured apart.

Five members in network namespaces, sharing six cores with the load. The leader was cut off for 5 to 6 s. Times run from the end
of the cut until its `/readyz` passed, and include TCP's back-off.

| Load, beside 12 callers that read and change rooms | Before | After |
| --- | --- | --- |
| None | 3.1 to 4.8 s, 3 cuts, restart off | |
| 300 new rooms a second | 5.7 to 6.3 s, 3 cuts, restart off | 1.6 to 2.3 s, 6 cuts |
| 500 a second, on a store of 30,000 rooms | 8.5 s, 27.9 s, and twice not in 30 s (c26fa43) | 1.7 to 2.4 s, 5 cuts |

The last row is the first trial of the restart with a large store. It fired in at least two of the four cuts, and did not
make them short; why was not traced. After the cure no member restarted, and the restart was later deleted.

## TCP's back-off on raft's streams

The audit found one such cause after the restart had been deleted. A member that was paused for 35 s was still out of the quorum 25 s after it woke, in six runs of eight on one seed.
In that time a second fault would have stopped the store.

With etcd's own log turned on, the member heard heartbeats again after 4 s, and its commit index then stood still. Neither side ever logged a lost stream. We took it that the
leader's TCP was backing off, since its many small segments overrun a paused reader's buffer, though we did not capture packets. etcd means to end a stream after 5 s of silence. But it sets that
timeout in `Transport.Dial`, and Go ignores that field because `DialContext` is set too. My first guesses, a snapshot and our thinning of replies, were both wrong.

| Option | Outcome |
| --- | --- |
| `TCP_USER_TIMEOUT` at the writer | Not built. The kernel drops the socket without a word, and the reader waits for its keepalive of 30 s. |
| Give etcd another dialer | It has no hook for one. |
| Restart a member that is stuck | It had made a slow disk's fault worse. |
| **A member that commits nothing during two failed reads has its streams reset, both ways (kept)** | It asks each peer on a new connection, so no reset is sent into a cut. Raft loses only messages. |
