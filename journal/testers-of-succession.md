# A model tested the promises under succession

The tester was a model that had not written the code. It ran unchanged nodes as processes on four shared cores, with Go clients that sent thin media at up to 15% loss, and judged their record with a checker that shares no code with the product.

## What held

Four rounds had 3,736 clients and 64 faults, on three to five nodes: kills, pauses, cuts, an old disk and a forget. In one, each heir failed 1 to 4 s after its owner. Two upgraded from 0.6 with a rollback, and one of those raised the version and went on. There were at least 80 successions.

| Promise | Cases | Wrong |
| --- | --- | --- |
| 1: frames are identical | 1,345,569 | 0 |
| 2: budget; 3: age | 11,952; 10,110 | 0 |
| 4: calls are linearizable; reads show acknowledged changes; changes end | 57,239; 41,572; 4,995 | 0 |
| 4: removals; revoked tokens; mutes; waiting; hours | 3,466; 224; 2,496; 3,956; 992 | 0 |
| 5: no gap over 3 s; a keyframe first; nothing stale | 4,793; 7,561; 1,345,569 | 0 |
| Messages come once and in order; none is lost | 105,614; 22,481 | 0 |
| Presence is billed; events match the bills; an ID has one body | 2,838; 782; 7,445 | 0 |
| A short gap ends no visit; absence is not billed | 606; 1,377 | 6; 2, all [one bug](bugs/gap-near-the-limit-splits-a-visit.md) |
| People who leave while their owner is paused are billed rightly | 72, of whom about a third had that owner | 0 |

Two Chromium pages at 5% loss stayed through three kills and three pauses of their owner. The longest gap was 1.0 s. Four removals during those faults were acknowledged after 4.1 to 4.5 s, and no media followed. All six bills were within 1 s.
Two more, on the SDK of 0.6, stayed through a rolling upgrade, the raise and three successions. Their longest gap was 1.3 s, and two removals and four bills were right.

The audit played seeds 910700 to 910709 with five lessons, on the build with the claim. Nine passed. One was inconclusive, since a compiler filled its cores.

## A takeover could lose for ever

The handover went with succession, and so did its test that a takeover needs one write. Nothing replaced that for takeovers of one room: complaints, second standbys, and clusters below version 4.
A node that hears from the store sooner than the standby then wins every round. Here three callers changed each room without rest, and every sync was delayed.

| Gaps, in seconds | 0.6 | Without the handover | With a claim |
| --- | --- | --- | --- |
| One room's people are cut from its owner; syncs of 0.2 s | 1.0 to 2.8 (4 rooms) | 5.5 to over 9 (4) | 1.2 to 2.2 (7), and 4.4 (1) |
| The owner is killed at version 3; 0.15 s | 0.7 to 1.7 (13) | 1.3 to 2.7 (11) | 0.7 to 2.8 (11) |
| The same at version 4, by succession | | 0.7 to 1.7 (9) | |

The claim has since [given way to a handover](succession.md#a-takeover-that-races-a-change). A takeover that lost left a **claim** in the same transaction. It voids the writes in flight, and the API's changes wait up to 1.25 s for the second try. It alters no room, so the model needs no new case. Release 0.6 ignores and deletes it, as a handover that is out of date.

| Option | Why not |
| --- | --- |
| The handover again, guarded against earlier successions | It needs one write. But if the standbys had changed places, a later succession would give one epoch two owners, of whom changes would wait for one. |
| A change waits until it is 1.25 s old | Built first. One that had been losing to other changes did not wait at all, and three of eight rooms took 3.3 to 3.5 s. |

## The builder's changes to tests

| Change | Verdict |
| --- | --- |
| A takeover needs no second write | Weaker, as above. `handover_test.go` bounds it at one again. |
| A handover takes no room that has moved; deleting an unreadable room | As strict. |
| A saturated owner's death is found in 0.9 s | Weaker, by design: about 1.1 s with searches, and 1.5 s without. |
| The simulated store passes messages through members that have hitches | More lenient. Its open bug now needs up to 60 seeds to show, not 8. No real run checked that. |
| The bounds on a zone's loss, and the Spin model | Stricter. |

## Not checked

Full bit rates, the peak, zones, regions, an external etcd, starved relays, Firefox, budget and age on TURN, and clients of 0.6 in Go.
The owner's own writes and joins do not wait for a claim, which may explain the 4.4 s. A relay's last notice stays in the store after it is forgotten.
