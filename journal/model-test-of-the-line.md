# A model tested the line and the three zones

A model that wrote neither tested [the line](waiting-is-free.md) and [the zones](three-zones.md) at 2a7b4f5e, on real processes.
It used a copy of `tools/rush` that makes faults, reads the refusals, and lets `bench` check the five promises. Most cases ran three times on an otherwise idle machine, seven at once on four cores each. Those that ran once were on a crowded one.

## Finds

1. **[A relay's death in a rush stops the joins](bugs/death-in-a-rush-stops-joins.md),** and can make resumes late. It has been fixed since.
2. **The SDK gave up in line.** Chromium and Firefox failed as `unreachable` after 20 s, having been told `queued` 17 and 14 times. A retry would begin at the line's end. Time in line no longer counts, up to 100 s, so a relay that says `queued` for ever still ends a join. Beside those two, the mended SDK got in after 35 and 37 s.

## What else ran

| Case | Runs | Result |
| --- | --- | --- |
| A store at 30%, with no fault | 6, and 3 with the fixes | No relapse: 17 to 21 joins a second, and 0.02 refusals a person at most. |
| `full`, with 500 people in 5 s on three relays of `capacity` 100 | 3 | All 1,073 refusals came within 0.52 s of the join's start. |
| `full` behind a slow store, on starved cores | 1 | Eight came after 8 s, since a dial first waits its turn. |
| A zone of two relays stands still, and 4 s later another relay | 3 | The worst resume was 1.36 s, as on 0.6. |
| The same, with that relay cut from its clients | 1 | 1.5 s, with no verdict from `bench`. |
| A zone with a member of the store stands still in the rush | 6 | 1.4 to 1.5 s in five. In one, scrapes took 0.75 s, 156 rooms moved as `deaf`, and resumes took 3.8 s. `bench` gave a verdict in none. |
| Embedded members that run a tenth of the time, and a death | 3, and 3 with the fixes | 22 to 28 joins a second, and then 30. The worst resume was 1.8 s. |
| `/metrics` on a new connection, in all of these | | 1.03 s at most. Four scrapes failed, in runs in which a zone was stopped. |
| The SDK of 0.6, in line | 1 in each browser | It ignores `queued`. Firefox got in, and Chromium gave up after 20 s. |
| Outside scripts of overload, with the fixes, on crowded cores | 1 each | `full-network-moves-rooms` was right. In `full-network-stops-the-store` sound stayed 1 s late, and in `rush-keeps-the-store-down` lessons were silent for 11.3 s. Both are known bugs. |

No run showed a violation of a promise other than the resume.

## The edited tests

The edits to `admit_test.go`, `turns_test.go`, `paced_test.go`, `window_test.go` and `safeguards.yaml` follow new signatures, and `standbys_test.go` became stricter. `party_test.go` has its equal in `line_test.go`.
The other deleted tests went with their rules. Nothing now tests a newcomer behind a full network.

Eight spoiled builds were tried, and six failed a test of their package or of the simulator. The other two now have tests: the window's shrinking after a slow call, and which dials pass the line.

## Leads

- Behind full networks, 40 people were still waiting 13 s after the last had come, and HTTP was a fifth of the packets. The deleted rule for newcomers may have done better.
- With three relays and `-unit 70ms`, the store collapsed with no fault, in one run on crowded cores. There one room's call takes a quarter of a second.
- The simulator never tells the planner that the store is busy, and does not use the line.
- `tools/rig/lose-zone` and `tools/rig/full-network` need eight cores, and did not run. Nor did a cut from the clients during an overload, or old and new relays in one cluster.
