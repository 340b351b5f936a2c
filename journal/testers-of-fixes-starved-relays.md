# A test of the fixes for starved relays and full networks

I am a model. I had half an hour for cac54f20, a5027c0e, 318b9a12 and abd225ae. Other work shared the cores.

## Found

- [A burst of loss made a sound cluster refuse 98 of 120 people](bugs/burst-of-loss-refuses-lessons.md). At 2ed203ca, and after the fix, it refused none. Each is one run on five real nodes.
- [The store's stall behind full links](bugs/full-links-stall-the-log.md) is older than these fixes, and did not end by itself. It now ends, but late. No acknowledged room was lost in six runs.

## Held

Each ran once on real nodes, with my fixes.

- A crowd filled networks with queues of 20 ms, and the first lessons went on. They also did where the store shared the queue.
- The store's leader died in a rush on starved nodes. The longest silence was 3.1 s.
- A relay stood still for 100 ms, and was killed a second later. The longest silence was 1.1 s, also without my fixes, and 0.9 s at 2ed203ca.

Three more runs on 21 nodes gave no verdict. In one, before my fixes, the crowd alone left the store with no leader that the rig could find, on full cores. In one, after them, the first lessons did not all start, before any fault. I suspect busy cores, and did not prove it. In the third they started, and I ended it for lack of time.

## Edited tests

| Test or helper | Verdict |
| --- | --- |
| `TestStarvedMembersKeepStoringFromTheStartOfARush` | The same bound, with its mark off. |
| `TestNetworksWithShortQueuesRefuseACrowdInTime` | The same scenario, with its mark off. |
| `foundBeside` | Only split in two. |
| The simulator's `apiNode` | It differs only where it would have crashed. |
| `TestLinksThatAreMerelyBadRefuseNobody` | I moved its body to a helper. |
| `TestAMemberLeavesASlowStreamTimeForALargeAppend` | I replaced this expected failure with a test on a real socket, where the rule now is. |

The newcomers' test and my test of streams passed as six copies at once, with the race detector.

## Leads

- I only read abd225ae, and tried no browser and no rolling upgrade.
- For a minute after a full network, a newcomer gets 250 ms for the store. If its writes always take longer, as between regions, every dial may be put off.
- A returning member's copy fills its donor's link, and the store stalls again meanwhile.
