# Testers of the packet path

A model that had not written them tried to break five changes for speed: [reading the devices' queues](queue-readings.md), [probing only for an overdue report](lulls.md#probes-only-for-a-report-that-is-overdue),
two to [TURN's data path](cost-of-turn.md), and prefetching for idle rooms. It had 40 minutes and five cores of a full machine. "Before" is 57ca6be4. Each figure is one run.

## What it found

- [What a reset connection of a bond had held was resent late](bugs/late-resend-after-a-bonds-reset.md). The bug is older than these changes. It showed in both of two runs after them and in the one before, and in none of three with the fix. A first try missed it: its viewer asked at 375 ms, and its publisher went on at once.
  On bonds at 15% loss, a viewer who asked for everything got 1,827 resends without the fix, and 1,699 and 1,388 with it. The noise is as large as that difference.
- [A shard did not count TURN's overflow as lag](bugs/full-inlet-is-no-lag.md), found by reading.
- `TestOnlyASpotlessLinkGetsFewerSignsOfLife` was less strict than the test that it replaced. It had dropped the check of the lull in all four cases, though the new rule changes only one. It now checks that a lossy link has a lull, that a silent one has none, and when the silence begins.

The lead to the first was `bench --turn` with 40 pairs on one core, far more than it carries. Its witness timed one resend of 1,782 at 497 ms. That run kept no logs, so **it is not shown to be the same bug**.
One more overloaded run without the fix had none of 5,521, and two with it had none of 1,475, which proves little.

## What held

| Trial | After | Before |
| --- | --- | --- |
| Other traffic fills a shaped queue for 100 ms. 16 shards on one core, and two on two. Late resends | 0 of 1,225 | 0 of 805 |
| The same for a viewer on TURN | 0 of 424 | 0 of 732 |
| It fills it for 300 ms. 24 shards on two cores | 0 of 538 | 0 of 450 |
| The same on one core and on two, while 100 callers read `/metrics` | 0 of 267 | 0 of 285 |
| Bonds at 15% loss on a relay bound to all addresses, through 20 pauses of up to 280 ms, and 20 of up to 500 | 0 of 1,773 | 0 of 1,973 |
| 116 people with thin or muted media, most at 15% loss. Cuts out, in and both, and two flaps. Resume, median and longest | 840 and 2,305 ms | 723 and 2,067 ms |
| `tools/rig/failover`, longest resume | 1,304 ms | |
| The same with 27 people, all on TURN | 1,877 ms | |

So the rule for probes costs thin media about 120 ms of its resume, within the 160 that was computed.

Chromium passed seven of the firewalls' cases on TURN, and Firefox four, with a relay's death, bonds and loss. On two cores that other runs shared, Chromium had first joined too slowly in one, and Firefox had missed limits in all four. Those passed on five cores.
The trial of thin media was also first run on overloaded cores. `bench` called both runs inconclusive, and the earlier build had 15 late resumes in its.

## The four resends that seemed too old across veth

None was seen to be. Four runs of `tools/rig/veth --witness` at 15% loss had 1.5 million resends. The tap took 89 for too old, and the witness saw the oldest leave at 395 ms.
`--witness` takes the relay's transmit queue away, so two of those runs kept it, with the witness behind it. Their oldest left at 389 ms, and that of the earlier build at 377.

## A wrong lead

An outside checker called 1,143 of 50,385 resends late, and none of the earlier build's. It had told a resend from a first send by watching TURN's packets cross loopback, which they no longer do. So it took every first send for a resend.
The project's witness reads the TCP connections, and is not affected.

## Not traced

That checker's own client failed to finish its handshake on TURN in 1 of 300 joins, with the earlier build too. One of its runs on lossy bonds gave no verdict, since a lesson's media stopped.

## Not tried

The fast path, a relay without the deadline filter, and a real card with many queues.
