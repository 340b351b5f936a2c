# A crowd with no common network keeps its link full

**State:** open. It came with [groups](../shared-links.md), which replaced the trials that had held it down. Models measured it in `sim`.

**How it shows:** 25 students share one link that is tight both ways, and each has a /24 of their own. These are late frames in %, over eight seeds.

| Link | With trials | With groups |
| --- | --- | --- |
| 10 Mbit/s, 50 ms | 8 | 29 |
| 8 Mbit/s, 30 ms | 24 | 34 |
| 8 Mbit/s, 300 ms | 36 | 63, and most of the sound |

On four seeds, the first link had 0.5% with two networks and 6% with five. At 16 Mbit/s nothing is wrong.

**Cause:** nothing proposes the group. Each member takes the others for a download, and holds its floor until half of its packets are lost.

**What failed:** each rule that one estimator can follow costs homes with downloads more than they should pay. The patch [`shared-link-recovery`](../variants/shared-link-recovery.patch) has them.
To yield is to halve the estimate, and to neither grow nor probe for 3 s. The crowds are the three above, on four seeds, and the homes have four BBR downloads behind 50 ms, on one.

| Rule | Crowds, late % | Homes on 10 and 3 Mbit/s, frozen % |
| --- | --- | --- |
| As it is | 33, 32, 68 | 14, 40 |
| The trials | 8, 27, 33 | 90, 92 |
| Yield at 40% of loss | 17, 23, 66 | 14, 82 |
| At 30% | 10, 19, 60 | 15, 87 |
| At 22% | 11, 14, 59 | 51, 84 |
| At a loss that falls with the root of the link's rate times its round trip | 20, 26, 55 | 14, 40 |
| The same, with no floor for 20 s | 14, 26, 49 | 31, 43 |

With no floors at all, other seeds had 14, 35 and 20, so floors are only part of it. The row before the last costs these homes nothing, but its gain is within the seeds' spread, and it was not tried on radios or in a browser.
Wider networks, such as a /16, could propose a group to those who found none. That was not built.

**Test:** `TestACrowdWithNoCommonNetworkKeepsItsFramesInTime` in `internal/lab/edgecases` is expected to fail.
