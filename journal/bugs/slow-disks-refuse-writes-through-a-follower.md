# Beside slow disks, nodes that write through a follower refuse many changes

**State:** open. No data is at risk.

**Found by:** the model that built [the read index](../read-index.md), in its benchmark. A model tester traced it.

**How it showed:** with syncs of 0.2 s and one member down, up to 103 of 800 writes failed in `BenchmarkZone`.

**Cause:** a follower forwards a proposal from the loop that syncs its log, so a write took 0.98 s there, and 0.57 s at the leader. A node narrows its window to two when changes take over 1 s, and then has more changes than places.
The fault is older than the read index, which made it worse. Probably the copies of slow reads used to move nodes to the leader.

**A fix that was undone:** [a follower sends a proposal at once](../variants/direct-proposals.patch), and a write through it takes 0.6 to 0.7 s.
It replaced etcd's raft node at the start, but etcd's peers already read that field before `NewServer` returns. The race detector showed it in a full run of the tests, and a torn read could crash a member. It needs a hook that is in place before then.

| | Failed writes of 800, in five runs side by side on five busy cores |
| --- | --- |
| Before the read index | 2, 17, 37, 27, 1 |
| With it | 75, 3, 0, 103, 38 |
| With the fix | 3, 0, 23, 0, 2 |

Four more runs with the fix had 0, 1, 15 and 1.

**Test:** `TestAFollowersProposalDoesNotWaitForItsDisk` in `internal/store/member`, which is expected to fail.

**That fix's cost:** proposals no longer leave in bunches. On quick disks the members used 9.6, 11.0 and 10.1 CPU-seconds, against 10.1, 10.0 and 10.0. A write's p99 was 252, 69 and 73 ms, against 74, 74 and 69. It was not run at the peak.

**What it left:** a change that needs two calls takes over 1 s on such disks, and can still narrow the window below eight. The benchmark's 100 writes a second are near what 13 such windows carry.
