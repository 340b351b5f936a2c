# The scripts of earlier bugs, run again

Model-run outside tests of earlier releases left 126 scripts, each of which shows one bug on real processes. They are not in this repository. After the changes to restores, signalling and sound, the question was whether any bug had come back.

**None had.** Each ran once on 2d25f60, as one of two to six that shared eight cores, except for some browser cases on two cores of their own. Of the 126, 114 were right at once.
Those include `still-screen-resumes-late`, which was wrong on 9cdb8be, and `death-on-slow-cores`, which had no verdict there. One pass does not show that either is fixed.

| Script | Result | Why | A second look |
| --- | --- | --- | --- |
| `known-56-two-liars` | Wrong, as on 9cdb8be | [An assumption](assumptions.md#clients-that-all-lie) | |
| `known-57-false-complaint` | The same | [Open](bugs/false-complaint.md) | |
| `known-28-slow-disks` | The same, at 6.6 s | [Open](bugs/slow-disks.md) | |
| `known-25-small-budget` | The same, at 3.09 s | [Open](bugs/small-budget-resumes-late.md) | |
| `storm-on-lossy-links` | Wrong: 121% of the link's capacity, against 120% | Both builds lie at that bound. | Three alternate runs gave 120, 119 and 119%, and 119, 118 and 123% on 9cdb8be. In the simulator both give 114 to 117%, over six seeds. |
| `late-over-mptcp` | No verdict, as on 9cdb8be | The kernel has no MPTCP. | |
| `forget-expires-lesson` | No verdict | A forget must now [name the process](ending-a-wait.md). | Right with `--started`. |
| `delete-in-an-upgrade` | No verdict | It mixes in nodes of bcdecc3, and a rolling upgrade now works only from the last release. | Right from 9cdb8be, though its lesson had already stopped in the cut. |
| `no-alert-in-an-upgrade` | No verdict | The same | Right from 9cdb8be: no change waited. |
| `stale-etcd-read`, `unreadable-relay` | No verdict | I had left etcd off the path. | Both right with it. |
| `bad-sweep-key` | No verdict | I had given it under six of its seven minutes. | Right. |

## The rules for recovery, on the merged build

| Check | Result |
| --- | --- |
| A paused leader in a start of four; a snapshot under an old relay; a forget at a deaf node; a forget of a relay without the store | Each right in 3 runs of 3, and in its control |
| Three killed members' disks of each of the four releases, with 59 rooms: opened, salvaged, and restored from that release's own backup | Every member and budget equal, once for each |
| The SDK through a bundler that lowers spreads, and also async functions | 76% and 75% of the decoded frames shown on a narrowing link, where half is the bound |
| The audit's seed 913006, which had left every change `pending` | The audit's mistake. After a rebuild it restored an older backup without `--earlier-nodes-stopped`. It now passes the flag, and the round passed. On two crowded cores it was inconclusive. |

## Fewer lines: missed

Restore, forget and the order of devices were to lose about 600 lines of source. The two changes that brought in their rules removed 398. Two fixes and the move into package `recovery` put 99 back.
Their files have 1,739 lines, against 1,929 on 9cdb8be, and now also hold attendance, zones and the cluster version. I read them again, and found nothing spare:

| Could go | Lines, about | What would be lost |
| --- | --- | --- |
| Asking at a backup's URLs | 70 | The only guard against a mistaken `--earlier-nodes-stopped`. |
| Announcing a forget | 60 | A deaf node could again forget a relay that others hear. |
| Storing all pages before waiting | 80 | One lost relay would hold up each page of a restore. |
| Pinging two live devices | 70 | A dial that was given up could replace the device in use. |

## On 2ed203ca

All 126 scripts ran once, three at a time on five shared cores, and 112 were right.

| Scripts | Result | Why |
| --- | --- | --- |
| `known-56-two-liars`, `known-57-false-complaint`, `known-25-small-budget`, `known-28-slow-disks` | Wrong | Each is an open bug. |
| `late-over-mptcp`, `forget-expires-lesson`, `delete-in-an-upgrade`, `no-alert-in-an-upgrade` | No verdict | As above. |
| `stale-etcd-read`, `unreadable-relay` | No verdict | `etcdctl` was not installed. |
| `failover-floods-shared-link`, `storm-on-lossy-links` | No verdict | `bench` was inconclusive. |
| `death-on-slow-cores`, `slow-cores-move-rooms` | No verdict | The machine was too busy. |

## The scripts of overload, on 518e45d0

Five scripts had been [wrong on 335e89cd](cost-of-correctness-fixes.md#the-scripts-on-335e89cd), and none was traced or compared with a release. They ran again with those of the faults that stop lessons, on four cores of a shared machine. No change to the product came of it.
The shared uplink's script and all 14 of overload, resends, a failover's flood and the storm were right, once each.

| Script | Figure |
| --- | --- |
| `uplink-collapse` | 4% dropped and 1.9% of frames late, against 68 and 43% reported for 0.6 |
| `rush-keeps-the-store-down`, `starved-store-takes-nothing` | The longest silences were 2.8 and 0.7 s. |
| `failover-floods-shared-link` | The worst resume took 1.49 s. |
| `storm-on-lossy-links` | 117% of the link, where 120% is the bound |
| Four of late resends | None of 4,955 was late. |

Three of the five were right in every run, so their earlier failures stay unexplained: `full-network-stops-the-store` twice, `udp-blocked-newcomer` four times at 1.3 to 1.6 s, and `held-firewall-storm` once.

### Two depend on the host

Later the host withheld about half of the cores' time, though the scripts ask for idle cores. Four of overload were still right on 76593bc9, and these two were not. Each row is one run.

| Case | Build | Time withheld | Result |
| --- | --- | --- | --- |
| `connection-limit-swallows-lessons` | 76593bc9 | 47% soon after | 76 of 300 got `full`. A second run had no verdict. |
| The same with no limit on connections | 76593bc9 | 52% | 62 did not get in. |
| With the limit | 0.6 | 48% | 122 did not get in. |
| `rush-keeps-the-store-down` | 76593bc9 | 47% soon after | Silent for 71 s, and not well 40 s after the rush. In two more runs the first lessons did not all start. |
| | 518e45d0 | 44% | Silent for 68 s, and not well either |
| | 0.6 | 47% | Silent for 51 s, and well 24 s after the rush. It had no verdict, since the generator lagged. |

The first fails without its trigger, so its refusals are for want of CPU. The limited relay held 22 people in the right run and in the wrong one.
The second is [an open bug](bugs/rush-keeps-the-store-down.md#when-the-core-slows-further). The first suspect was the change to the store's reads between the two builds, but the earlier one failed as well.
That start was then played alone, three times on each build in turn. All 80 people got in within 14 s in each of the five runs with up to 42% withheld. In none of the four with 46% or more did they, and each build had such a run.

### Two are out of date

| Script | Why it was wrong | A copy that allows for that |
| --- | --- | --- |
| `still-screen-resumes-late`, in 1 of 7 failovers | It takes any decoded frame for the new relay's first. A kept connection still counts those of earlier epochs, so a late keyframe passes for one that was not shown. A trace of 17 failovers found no frame that came before its reader. | It counts only new frames. In 18 failovers each was shown within 40 ms. Three resumes took 1.9 to 2.7 s: see [slides on lossy links](bugs/slides-on-lossy-links-resume-late.md). |
| `held-storm`, with 707 messages "leaked" | All went to tutors. Since 7790128e an observer may write to tutors, which the script forbids. | It requires those messages, and still forbids an observer's media and messages to others. Right, over 9 faults and 18,744 deliveries. |

## The scripts on 71988638

Four ran at a time, on four cores each of a quiet host. All 19 scripts of this round's wrong answers and main faults were right, and so were the 12 of earlier overloads and faults.
Of the earlier wrong answers, time allowed 40 of 89. Of those, 39 were right, and `restore-drops-attendance` [cannot run any more](rechecks-of-wrong-answers.md).
