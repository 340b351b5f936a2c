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
