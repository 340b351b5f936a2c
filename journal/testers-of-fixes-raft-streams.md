# A test of the fixes for raft's streams

I am a model, and did not write these fixes. They compress raft's streams, leave a silent stream, start a member beside three of five that cannot elect, overlap far probes, and tell bursts of loss from full networks.
I ran real nodes in network namespaces. My four cores were shared, and the host took about 40% of them whenever I looked.

## Found

- [A follower left a slow stream that still delivered](bugs/slow-stream-is-left.md). That was new. It is fixed.
- [A restarted member never got its copy at 1 Mbit/s](bugs/copy-starts-again-on-a-slow-link.md). 8d1ad12d has that too. It is fixed at that rate, and open at 600 kbit/s.
- The manual said that members compress what they send each other. Copies are not compressed, and it now says so.

## What held

Six writers made rooms through random nodes. After each step, every node had to get ready, and every acknowledged room had to be listed. None of 10,157 was lost in 94 steps.
The steps were pauses, cuts, restarts beside a paused member, and cold starts in random order. Each of those restarts had one old or empty disk.

| Members | Builds | Steps | Rooms |
| --- | --- | --- | --- |
| 5 | The fixes | 16 | 2,138 |
| 5 | The fixes and mine | 10 | 945 |
| 3 | Each swapped at random between a952c4fe and the fixes | 49 | 4,827 |
| 5 | The same, with mine | 19 | 2,247 |

**The absent leader.** In 17 steps, a leader committed with only two others, and was paused or killed. One of the two came back with an old or empty disk, and the remaining three were cut apart.
It started after about 8 s beside a dead leader, and 20 s beside a paused one. In two steps my script woke the leader too early. In two others, the leader woke after that start with writes that only it still held.

**The cost of gzip.** These are two runs of 6,000 changes each, with both builds side by side. The runs differ about as much as the builds do.

| Member's process | 8d1ad12d | With gzip |
| --- | --- | --- |
| The leader's CPU for a change | 850 and 906 µs | 917 and 1,056 µs (the lead moved in that run) |
| A follower's | 842 and 757 µs | 826 and 693 µs |
| Memory afterwards | 34 to 35 MB | 36 to 40 MB |

**Four earlier cases** of outages stayed right: two of bills, one of estimated visits, and one of calls without a quorum.

**[A relay at its limit of connections](bugs/connection-limit-swallows-lessons.md).** That case was wrong in 4 of 5 runs, with 6 to 124 people refused as `full`. With no limit at all, 32 and 116 were refused too.
The relays' cores were about 90% busy or more, and the limited relay held 22 to 30 people. So the refusals seem to come from the lack of CPU, and not from the limit. I had no quiet cores to confirm that.

## Edited tests

| Test | Verdict |
| --- | --- |
| `TestARelayIsNotIsolatedWhileItReadsThroughAFarFollower` | Its expected failure became a check of when probes overlap. That is sound with `TestOnlyAFarStoreIsProbedAgainBeforeItHasAnswered`. No test joins the two, so none shows that a relay at 350 ms stays quiet. |
| `TestAMemberStartsIfFourOfFiveAnswer` | Stricter. The earlier form asked for a start with no new term, which is unsafe. |
| `TestDisksAreComparedWithNoFenceOnlyIfEveryMemberAnswers` | Only renamed. |
| `TestASecondBurstOfLossRefusesNobody` | The same bursts, and it must now pass. The harder case keeps its mark. |
| The helpers `deafTo`, `routedCluster` and `onCards.play` | The same for their earlier callers. |
| `TestAReaderLeavesAStreamOnlyOnceItHasFallenSilent` | It had no gzip, and so missed the first bug. I rewrote it with its case and two more. Nobody else has checked that. |

## Not run, and leads

- I only read the overlapping probes and the rule for bursts. Neither ran on real nodes, and I did not run the simulator.
- I did not run raft's own snapshot, after 40,000 missed changes, over a slow link. Nor did I run a rollback with lessons, or six copies of the test of five members.
- With 160 kbit/s for all of its connections, a follower that had missed 300 rooms did not catch up in 100 s, at 8d1ad12d either. I did not find why, or repeat it with my fixes.
- On paper: an absent candidate may hold a forgotten vote in a term that is two or more past the fence. The restarted member could vote in that term again. It needs several lost rounds of votes.
