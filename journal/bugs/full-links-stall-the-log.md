# The store takes no change for long after a zone's loss has filled the links

**State.** Open. No acknowledged change was lost.

**Found by.** The project itself, on [twenty-one nodes with shaped links](../twenty-one-nodes.md).

**How it showed.** The leader's zone was lost from a cluster that a crowd had filled. The store then took next to no change for the remaining 35 to 45 s of each of four runs, though the crowd left and the zone started again.
The lost zone's lessons were silent for up to 48 s. The returning member got no copy, since its donor could not prove its quorum with a write. No run was long enough to see the store recover.

**Cause.** Not proved. Over 100 kB stood in a member's socket throughout. Behind the full queue, a connection between the members carried about 100 kB a second, and no stream of raft's lasted. Reading shows three things that add up:

- A member resets its streams after two failed reads with nothing committed (`blameStreams`), which is every 2.5 s. An append of up to 1 MB takes longer than that, and starts again.
- A write that has timed out stays in the log, and each node sends its batches again, with copies. Only joins and single changes have a bound.
- While it probes a follower, a leader sends all that it lacks again at each reply to a heartbeat.

**Fix.** None yet. Next, reset no stream that still delivers bytes, and then try the two below again.

**Test.** `TestAMemberLeavesASlowStreamTimeForALargeAppend` in `internal/store/member` is expected to fail. It shows only the first of the three.

**What failed.** Two changes passed their own tests, did not end the stall on real nodes, and were taken out.
One held batches outside raft after a timeout, until the log had caught up. The other sent a repeated append without its entries. The resets were seen only after both.
