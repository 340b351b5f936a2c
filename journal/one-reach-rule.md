# One rule for "clients reach another relay better"

**Problem.** Five detectors asked that question, each with a proof of its own: for silences, for fast flaps, for a first connection, for signalling, and for a member's search.
Each had been added for one fault. The standby had its own timer, budget and sum, which had to keep step with the owner's, and a second copy of all that spoke for the whole room.

## The rule

The relay that misses a client says so, once a turn. The other relay probes the client at each such report, and keeps both relays' replies (`reach.Comparison`).
It is a proof if, over any span up to the latest turn, the first had at most 0.6 of the second's replies and a G-test says that this is no chance.

We scale the G-test so that a turn in which only the second relay is answered counts as one. The old proofs were then its special cases: 7 replies in a silence, 10 questions about a first connection,
12 turns after a search, and 6 s of pongs. They are now four lines of a table. Only the owner decides when to probe.

## Trials

A model runs the real code of both versions on a simulated clock, for one client that reports every 100 ms. The fault begins after 30 s to 20 minutes of the client's own loss.
Times are seconds from there to the proof, as the median and p95 of 300. A dash is over 15 s. A room moves on its best member's proof.

| The owner's fault | Own loss each way | Round trip 70 ms, before | After | 200 ms, before | After |
| --- | --- | --- | --- | --- | --- |
| A cut | none | 0.49, 0.54 | 0.53, 0.58 | 0.61, 0.66 | 0.66, 0.71 |
| | 15% | 0.63, 0.81 | 0.88, 1.18 | 0.89, 1.43 | 1.04, 1.41 |
| | 15% in bursts | 1.06, 1.31 | 0.88, 1.47 | 1.18, 1.48 | 1.05, 1.73 |
| Cuts of 0.25 to 0.47 s | none | 0.92, 1.36 | 1.11, 1.65 | 1.57, 1.93 | 1.35, 1.86 |
| | 5% | 0.97, 1.55 | 1.27, 2.27 | 2.24, - | 1.78, 2.98 |
| | 15% | **1.39, 2.99** | **2.60, -** | - | - |
| Down 160 ms, up 100 | none | 1.27, 1.42 | 1.17, 1.45 | 1.39, 1.55 | 1.40, 1.62 |
| | 5% | 1.52, 2.23 | 1.46, 2.49 | **-** | **1.90, 2.65** |

Over all 40 cells, 44% of the faults took over 2.3 s before, and 42% after. So it is no faster on the whole, and clearly slower for short cuts when every member loses 15%.

With no fault of the owner's, 55 of 960 hours had a false proof before, and 3 after. Of those, 53 and 2 were at 30% loss each way. At 15% it was none and one, of 160.
The two relays send about a sixth fewer probes to a lossy client, and a tenth more to one that is mostly down.

## What failed

- **One budget of probes, with the old trigger.** A client's usual loss spent it, and short cuts were then never found at 15% loss. The model showed the same fault in the old code at a round trip of 200 ms,
  where probes in flight counted as lost. A probe now counts only once its reply is due, and a run needs a larger shortfall the more of the budget is spent. The first gained nothing that we could see once the second was in.
- **Seven turns as the bar for every span.** Late proofs fell from 45% to 30%, but 8 of 32 hours at 15% loss had a false one. A silence is stronger evidence than a lost probe, since the client's reports are missing too. So other turns count for 0.8.
- **A fixed bar, as high as the old one.** That left 5 false proofs in 160 hours at 15%, all just over it. We had expected a bias from the round trips, but it was chance: a lossy client is compared all through its lesson.
  The bar now rises with the logarithm of the turns so far. That is also why a plain cut is found 0.25 s later at 15% loss.
- **Letting the shortfall leak at every turn.** A flap that lost all of a client's reports, and every second probe, never began a run.

**Not tried:** pairing the two relays' probes turn by turn. It would use that a burst hits both, and should help most where this rule is weakest.

**Tests.** Those of the five proofs now run against the one, with their bounds. One case changed: after a search, a lost report of the owner's no longer counts as a turn, so each delays the proof by 40 ms.
A model tester found that the rewritten tests no longer pinned when a client counts as having answered, and added one that does.

On real nodes, once each, a student's own outage moved 0 of 6 and 0 of 40 rooms, and fast flaps stopped a picture for 1.1 s at most.
