# The store takes no change for long after a zone's loss has filled the links

**State.** Partly fixed: the store recovers, but late. No acknowledged change was lost.

**Found by.** The project itself, on [twenty-one nodes with shaped links](../twenty-one-nodes.md).

**How it showed.** The leader's zone was lost from a cluster that a crowd had filled. The store then took next to no change for the remaining 35 to 45 s of each of four runs, though the crowd left and the zone started again.
The lost zone's lessons were silent for up to 48 s. The returning member got no copy, since its donor could not prove its quorum with a write. A model then ran it for longer: it did not end until the links were freed, at 2ed203ca too.

**Cause.** Not proved. Over 100 kB stood in a member's socket throughout. Behind the full queue, a connection between the members carried about 100 kB a second, and no stream of raft's lasted. Reading shows three things that add up:

- A member reset its streams after two failed reads with nothing committed (`blameStreams`), which is every 2.5 s. An append of up to 1 MB takes longer than that, and starts again.
- A write that has timed out stays in the log, and each node sends its batches again, with copies. Only joins and single changes have a bound.
- While it probes a follower, a leader sends all that it lacks again at each reply to a heartbeat.

**Fix.** One change for each. On Linux, a stream is not reset while it has data on its way and has had some acknowledged in the last second. After a timeout, batches wait outside raft until the log has caught up. A repeated append goes without its entries.

| Build | From the zone's loss until changes were stored steadily |
| --- | --- |
| 2ed203ca | Not in 178 s |
| Just before these changes | Not in 112 s |
| Only the first change | Not in 90 s |
| All three | 89, 57 and 18 s |

Each figure is one run, on cores that other work shared. The first of the last three ended just as the store came back. Their longest silences were 49, 44 and 15 s, against 13 s at 2ed203ca and 78 s just before.

**Cost.** For 5 s after a write has timed out, a member's batches start from 32 kB in flight.

**Test.** In `internal/store/member`: `TestAStreamIsResetOnlyOnceItHasStoppedDelivering`, `TestALogThatHasFallenBehindCatchesUpThoughEveryNodeRepeatsItsWrite` and `TestALeaderRepeatsEntriesOnlyOnceTheirFollowerHasShownThatItLacksThem`. No test shows what remains: it takes minutes on 21 real nodes, and the simulator has no TCP.

**What failed.** The first change alone, and the other two without it.

**Left to try.** In the run of 57 s, the members' sockets were nearly empty for 13 s and still nothing was stored. The cause is unknown, and these changes are not ruled out. In the run of 89 s, the leader's link was filled in part by what it sent to the relays.
