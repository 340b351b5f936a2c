# A record of clients against the promises, at d1aaae46

This is a model's report on [the unlanded work](saved-and-shelved.md), before any fix. Its scripts are not in the project, and the promises' IDs are those of its own list. [The record of the fixes](fixes-after-0.7.md) says what became of each find.

A model ran unchanged nodes as separate processes, for 50 minutes on four cores. The clients were the product's Go client with thin media, and the audit's.
**Five scripts show a wrong result, and f56a07b1 has all five.** No acknowledged change was lost, no time was billed twice, and no tutor's or student's presence went unbilled.
Causes are from reading. Each script has a page beside it, and each control passed.

| Script | What happens | Promise | Rate |
| --- | --- | --- | --- |
| `reload-outlasts-end.sh` | A student reloads while the store has no quorum, and is offline at `end`. They never get `closed`, reconnect by themselves, and start a second lesson. | E9 | 2 of 2 |
| `snapshot-loses-an-observer.sh` | A return to a snapshot drops the visit of an observer in a running lesson. The same recovery moves visits' starts, and repeats `lesson.started` with other metadata. | E14, E11, E13 | 2 of 2 |
| `two-devices-have-two-budgets.sh` | One device stays on a cut-off relay, and the member's next plays from the new owner. Their resends pass the bound. The project's audit fails on it. | B9, P3 | 3 of 3 |
| `ended-lesson-fails-next-message.sh` | After `end`, the next lesson's message waits 19 s and fails for someone who was offline in the lesson before. | M7, M8 | 2 of 2 |
| `own-link-moves-a-room.sh` | An outage of 1 to 3 s on one TURN student's own link moves the room. It may be among the journal's needless failovers, which I could not read. | C9 | 12 of 96 outages |

## What I ran

- **Ten rounds of the rig,** with 2,848 clients and 116 faults on three to five nodes: kills, old and empty disks, SIGTERM, forgetting, drains, pauses, starving, flaps, cuts, lessons left on a cut-off relay, and stops of all nodes.
  New kinds of room were deleted and restored, were made again over a `pending` deletion, switched devices while offline, or mostly lacked their tutor. One round had a writer of many rooms beside it.
  `round.sh` plays one. A spoiled record (`PLANT=1`) tripped 37 of 73 checks.
- **Three rounds with an external etcd that returned to a snapshot,** one of them twice. In one, my cut missed the etcd's port, so its figures are left out.
- **47 rounds of the audit:** 26 drawn seeds (91001 to 91017, 94001 to 94009), and 21 scripts aimed at long splits, second devices, remakes, restores and rebuilds. They had three or five lessons, not eight.
  19 passed, 23 were inconclusive since the audit was stalled, and 5 failed.

## The ten rounds

| Promise | Cases | Wrong |
| --- | --- | --- |
| P1, P19: frames' payloads, and none stale; a keyframe first | 574,589; 6,945 | 0 |
| P3, P4, P7: budget; P8: age (on UDP, outside cuts) | 4,683; 3,777 | 0 |
| P18, P20: no gap over 3 s | 3,929 | 22, all in two rounds that filled their cores |
| P12, P14, A1: reads show what was acknowledged; A6: lists written back | 6,828; 286 | 0 |
| A2, A15, A16, P17, S42: linearizable | 8,491 | 0 |
| P16: changes end; G8: a tutor's controls; A7: deletions end | 2,149; 211; 201 | 0 |
| P13, A11: no media after a removal; revoked tokens | 2,482; 133 | 0 |
| N11, K4: no wrong refusal; K12: rosters; K3: back after an outage; W10: joins | 2,634; 2,485; 36; 593 | 0 |
| C1: epochs rise, and C9: no move without a fault; O1: ready again | 1,028; 116 | 0 |
| N12: an offline device stays out; one device | 65; 28 | 0 |
| G1: mutes; G13, N13: stays off; G14: assistants | 1,543; 56; 119 | 0 |
| G2: waiting; G3: hours; G4, G5: no tutor | 4,953; 688; 104 | 0 |
| M1, M2: once, in order and whole; M3, M5: only to whom it may go | 105,214 each | 0 |
| M1: none is lost; the same across a stop of all nodes | 13,089; 2,389 | 0; 1, like known 3.2 |
| M3: no error for someone long gone | 1,028 | 28, a lead below |
| M4: not to later comers | 105,214 | 5, like known 3.2 |
| M5: `forbidden`; M6: dropped at a removal | 2,658; 1,338 | 0 |
| M7, M8: confirmed means received; the same for named members; failures have a cause | 74,719; 2,558; 1,212 | 0 |
| E1, E8: attendance is the bills; lessons are the attendance; periods add up | 357; 165; 165 | 0 |
| E2: presence is billed; absence is not; E4: nor is waiting | 2,634; 1,476; 1,476 | 0. One flagged absence was a real late `leave`. |
| E3: a short gap ends no visit | 1,020 | 6, like known 1.6 |
| E5, E14: a visit lies in its lesson; no time twice | 1,544; 1,020 | 1, like known 1.6; 0 |
| E6: `ongoing`; `estimated`; ended visits stay | 5,564; 1,476; 13,186 | 0 |
| E9: `closed`; no media after; no lesson outlasts it; a read shows it | 49; 1,958; 94; 91 | 0 |
| E10: signed; a join names its lesson | 5,251; 1,476 | 0; 2, a lead below |
| E11, E12: events match the bills; one start, bill and report; nobody is left | 460; 201; 440 | 0 |
| E13: metadata | 1,091 | 1, like known 1.7 |
| E18: one body for an ID; a refused event comes again | 5,710; 459 | 0 |

A lesson on two relays is a known issue, and is counted apart. While it lasted, 107 of 2,447 confirmed messages missed someone, 5 of 174 reads showed a visit as stale, and one lesson ended with people in it.

## The audit

| Check | Cases | Violations |
| --- | --- | --- |
| `events`; `messages` | 3,033; 85,006 | 0; 0 |
| `identical`; `nonces`; `age`; `late` (P1, W18, P8, P9) | 5,813,063; 383,842; 839,689; 175 | 0 |
| `stored`; `voided`; `removed`; `tokens`; `pending`; `held`; `quorum` | 225,919; 1,571; 2,462; 5,612; 48,906; 20; 37 | 0 |
| `muted`; `waiting`; `admitted`; `one owner` | 144,358; 166,241; 6,464; 817 | 0 |
| `budget` | 779,037 | 4, the find above |
| `resume` | 4,465 | 3, in one round |
| `keyframe` | 7,224 | 4, in two rounds |
| `unrepaired`, an open bug | 436 | 1 |

- **The late resumes** (3.9 to 4.3 s) came on overfull cores. A plain client's room had just moved for a complaint, and it had no connection to the restarted standby when its owner was killed.
  The same seed and script passed on four free cores, with a worst resume of 1.13 s. Another 22 gaps were doubts in stalled rounds, and were not traced. The nine rounds that had four cores had no resume over 2.37 s.
- **One `keyframe` failure is the audit's.** A publisher's repair reached the relay 3.01 s late in a stalled round, and was forwarded within 20 ms. The judge dates such a packet by its successor, and excuses no stall, so this can fail CI on a busy host.
  The other (seed 91017, 3.9 s, also in a stalled round) was not traced, since I had deleted its record. Both passed when played again on four cores.

## What else held

- Late bills: 42 lessons beside a cut-off relay, followed by deletions, remakes, restores, ends, removals or role changes, were all billed within about a second, with the right metadata. 26 of them had two visits, as when a further bill adds the rest. Most of the others had moved off that relay before the cut. The relay returned by a heal, or after it was forgotten (`rig/run.sh 280 late-bills`).
- After returns to a snapshot, tutors' and students' presence was billed in 168 of 168 cases, and no time twice in 94.
- M1, M9, M10: floods of 3,000 small, 600 middling or 30 largest messages came whole and in order while the nodes were killed in turn, by channel and by socket (`rig/run.sh 120 flood`).
- Ten pairs with up to 15% loss each way had no gap over 3 s in 20 faults.

## Not checked

B1, B2 and B4 to B7; P2, P5, P6, P10, P11, P21's slow disks and P22; budget and age on TURN; clocks (P23 to P25); the limits in M9; G7 and G9 to G11; A3 to A5, A8 to A10, A14 and A17 to A23; S43's tutor rule and S44;
E7, E15's 15 minutes, E17 and E19 to E22; the store's promises, but for what the audit's bad disks and rebuilds show; upgrades, zones, regions, capacity, keys, proxies, browsers, the gateway, recordings, reports and erasures.

## Leads

- Each failover starts the wait for an absent member anew. After three faults in a row, 28 messages to everyone failed as `undelivered` for a tutor last heard 23 to 29 s before.
- After all nodes had been down for 16 s, an admission began a lesson before anyone had joined, and its `member.joined` named the lesson before (twice in one round). It is known 1.1 with no `end`.
- After a return to a snapshot, the first client back had messages confirmed that its tutor, also on the way back, never got. It is like known 3.2, but the snapshot's record does not name the tutor at all.
- A lesson that begins within a second of such a stop had `lesson.started` and no bill.
- By reading, a deleted room's remains keep its visits and metadata in the store for three days, and each relay's ledger keeps them on disk. Nobody has checked them against erasures.
- In two rounds, a few batches of events were still stored 3 s after the last deletion. I did not wait to see them go.
