# A test of the fixes to overload

A model tester did this, in half an hour on four shared cores.

## Found

- [A short stall refuses lessons for good](bugs/stall-refuses-lessons.md). Fixed. a952c4fe refused as many, so the new reasons to refuse are not the cause.
- [Lessons leave an unreachable relay late](bugs/late-questions-prove-nothing.md). Fixed.
- [A rush on starved nodes](bugs/rush-keeps-the-store-down.md) still silenced running lessons for 13 to 15 s when the leader died, in both runs. Open.

## What held, on real nodes

| Case | Result |
| --- | --- |
| The store's leader loses power just after a pause of 0.2 s, twice | 0.84 s at worst |
| A cut from the clients at 15% loss, twice | 0.96 s |
| A cut 7 s after the members' shared outage, twice | 0.65 s, and no move for the outages |
| A death while all relays lose heartbeats, once | 1.60 s |
| One relay of four with 256 open files, once | All 440 people got in |

`TestAMemberThatIsTooSlowToRefuseStillDoesItsShareUnderOverload` keeps its workload and bound, and stores 0 of 60 without its fix. It copies the queueing of `changeOne`, so it would miss a fault there.

## Leads

- Six copies of `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` under the race detector fill four cores, and five then miss its 10 s for a join.
- By reading, a relay whose `max-connections` is under about 24 never takes a class of eight.
- Not run: full networks, a mixed cluster, and browsers.
