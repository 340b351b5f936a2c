# The store takes no change for long after a zone's loss has filled the links

**State.** Partly fixed. Two more causes of the long stalls are gone, but the lost zone's lessons still resume late. No acknowledged change was lost.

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

**Test.** In `internal/store/member`: `TestAStreamIsResetOnlyOnceItHasStoppedDelivering`, `TestALogThatHasFallenBehindCatchesUpThoughEveryNodeRepeatsItsWrite` and `TestALeaderRepeatsEntriesOnlyOnceTheirFollowerHasShownThatItLacksThem`.

**What failed.** The first change alone, and the other two without it.

## Trying to break those changes

A model that had not written them found no fault of safety or liveness.

- **An emptied append** claims only the place before its entries, so a follower commits no further. Any answer for that place lets the entries go again.
  `TestLogsAgreeAndCatchUpThoughRepeatedAppendsAreEmptied` plays 200 seeds of three real rafts, with loss, repeats, reordering, cuts, elections, snapshots and one member that sends as before. It fails if answers are ignored.
- **On real nodes,** members of a952c4fe were upgraded one by one under load. In each mix the leader was paused twice, and each member was throttled to 100 kbit/s. An old member then missed 56,000 changes, and caught up from a new leader in 2 s. All 58,503 acknowledged rooms were there.

## The link carried less than the copies

**How it showed.** Twelve nodes show the stall too, in 75 s. The store took nothing for the 40 s that were watched, even once its queue was down to 60 ms with no drops.

**Cause.** The leader's stream carried 29 kB a second, with 130 kB waiting. Behind media's queue, BBR's window had fallen to 8 to 12 packets. One batch is up to 55 kB, so the bound of 32 kB and one more batch for each member outlasted every call.

**Fix.** Raft's streams are compressed (`gzip.go`). A batch holds each room four times, and a test's batches shrank to a twentieth. Go's HTTP client undoes gzip by itself, so older members read it too, as in the run above.
In the next run most writes took 0.3 to 0.8 s, and changes were stored throughout.

**Cost.** For each follower, about 3 µs for a heartbeat, 12 µs for one room and 60 µs for a batch of 25, in a benchmark of the compressor alone. Peak load was not measured.

**Test.** `TestAStreamCarriesRepeatsInFewBytes`. A test that counted a real store's bytes was dropped, since repeats on busy cores used up its margin.

## A lost reset left a dead stream

**How it showed.** The run after that took nothing for 33 s, with nearly empty sockets. That may be what the run of 57 s had shown.

**Cause.** The follower had reset its streams, and its full queue had dropped the resets. The leader only reads on those connections, so it kept them until TCP's keepalive, after 30 s.
Meanwhile the follower posted its messages, four to a round trip of 175 ms.

**Fix.** A reader leaves a stream that has brought nothing for 3 s (`silence.go`). On three real nodes with one reset dropped, the leader left its dead stream after 4.6 s, in place of 30.1 s.
At first it also [left streams that were only slow](slow-stream-is-left.md).

**Cost.** A member that is paused for 3 s is dialled again.

**Test.** `TestAReaderLeavesAStreamOnlyOnceItHasFallenSilent`.

## What is left

In the run in which the store kept working, the lost zone's last lessons were silent for 11 s. A congested relay's death is believed after 1.5 s, the leader's link dropped up to 44% of its packets, and a takeover is several slow calls.
With both fixes, one run had the same 11 s, and stored some changes in every 3 s. About a third of the calls to living nodes failed.
Two more had no idle CPU, and the load generator fell over 2 s behind. They stored changes throughout too, but had silences of 35 and 52 s, which began before the zone's loss. Twenty-one nodes were not run with these fixes.

No test shows that. It takes twelve real nodes behind shaped links, and four idle cores for 75 s. The simulator has no TCP: there the same fault moves every lesson within 2.5 s, unless their sound alone does not fit.
