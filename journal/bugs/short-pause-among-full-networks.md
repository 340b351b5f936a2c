# A short pause among full networks moves lessons to where they do not fit

**State.** Open. It came with [the sooner verdict on a congested relay](../hitches.md).

**Found by.** [A model tester](../testers-of-hitches.md).

**How it shows.** Five relays carry 60 thin pairs. Each may send its clients 350 packets a second, behind a queue of 400 ms that heartbeats go round. All ration, and their queues stand. One relay then stops for 600 ms.

| Three runs each, on a calm host | 518e45d0 | 92f662e8 |
| --- | --- | --- |
| Rooms taken as dead | 0, 0, 0 | 12, 11, 12 |
| The worst resume | under 0.7 s | 21 s each time, which was the run's end |
| Late frames, of all lessons | 27, 18, 22% | 42, 46, 43% |

Without the pause, no room was taken as dead, and 14% and 10% of the frames were late.

**Cause.** A congested peer whose heartbeats have been regular is dead after 0.3 s, in place of 1.5. The other networks have no room for its lessons, and none went back in the 20 s that followed.
A longer pause does the same harm on both builds. With a relay that stayed stopped, at 310 packets a second, the worst resume was 21 s on both, and the median fell from 4.0 to 2.6 s. That ran once, while the host took a fifth of the time.

**Test.** `TestAShortPauseAmongFullNetworksMovesNoRoom` in `internal/control/cluster/sim` is expected to fail.
For real processes, apply [a patch](../variants/short-pause-rig.patch) and run `FAULT=hitch QUEUE_MS=400 tools/rig/full-network bin/brightrelay 60 350`.

**What failed.** Keeping the 1.5 s for a peer that reports `Queued` fails `TestARationingRelaysDeathIsFoundAsSoonAsAnothers`, where a queue stands too.
What differs is whether the standby has room, so the wait should probably depend on the standby's own network.
That was [tried](../relief.md#what-failed): a wait wherever both relays are spent cures this test and fails that one, since both have full networks. Rooms do now go back to a relay that has returned, which was not measured for this case.
