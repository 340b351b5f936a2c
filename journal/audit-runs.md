# The audit's runs on earlier builds

**Of 180 rounds on 4f52032, 151 passed, 27 failed and 2 were inconclusive.** They had the seeds 740000 to 740179, and three virtual EPYC cores each. Each was played once.

| Check that failed | Rounds | What it saw |
| --- | --- | --- |
| `unrepaired` | 19 | A picture stood for 3 to 12 s, under a budget that cannot repair its link. |
| `freezes` | 5 | A picture stood for 3.1 to 4.0 s on a sound relay. |
| `resume` | 4 | A picture stood for 3.1 to 5.9 s until its feed ended, and once for 14 s under [a small burst](bugs/small-burst-and-short-age.md). |
| `budget` | 1 | [A mistake in the judge](bugs/two-buckets-in-a-rebuild.md), which is mended. |
| `recovery` | 1 | One member [still lacked a voice](bugs/voice-lost-after-flaps.md) 25 s after the faults, which is mended. |

Some rounds failed more than one check. In the two inconclusive ones, the audit was stalled.

Of 140 rounds on 6ea0cf3, from seed 770000, 128 passed, 9 failed and 3 were inconclusive. Which checks they failed was not kept. In a replay, 770030, 770037 and 770081 failed `unrepaired`, by up to 5.9 s,
and 770114 failed `admitted`, most likely by [a mistake in the judge](bugs/replaced-by-a-device-with-no-session.md), which is mended. 770032, 770053, 770090, 770095 and 770127 did not fail again.

Of 60 rounds on 028fd79, from seed 750000, 52 passed, 6 failed and 2 were inconclusive. They failed `unrepaired` (750005, 750008, 750009, by up to 39 s), `resume` (750009, 750051, by up to 4.1 s), `freezes` (750056) and `recovery` (750003).

A larger run was on 48f9ea8, with a judge that passed most of the [open bugs](../tools/audit/README.md#open-bugs). Of its 352 rounds, 343 passed, 1 failed and 8 were inconclusive.

- The failure was [a needless move](generated-faults.md#what-the-second-check-found). With its fix, on be1a38f, that seed passes. Of 120 rounds there, 110 passed and 10 were inconclusive.
- In the inconclusive rounds, the audit was stalled for 1 to 5 s. Two of them had a needless move, and one of those two a resume of 3.01 s, which the stalls may explain.

The rounds had four virtual EPYC cores each. They had 24 seeds from each of 500000 to 501300 in hundreds, and 16 from 501400.
They checked 60 million packets and 8 million resends. In the conclusive rounds, 12,586 timed feeds changed relay under one fault, in 0.44 s at the median round and 1.55 s at worst, and no room moved more than twice.

Two other checks ran on 48f9ea8:

- **Power loss.** The API's history [stayed linearizable](store-process.md#evidence) through 17 power losses on three machines, six of them of all three.
- **Upgrades under load,** node by node and back again. From bcdecc3, at a light load, no running lesson was ended. From 38a3309, in an overfull cluster, one class of 42 was.
  With its fix, on be1a38f, none was in three runs. Up to 20 classes there lost a picture for 3 to 5 s, so upgrade with capacity to spare.

[Two things](generated-faults.md#what-it-found-in-the-repaired-cluster) that each showed once in about 500 earlier rounds, at 15% loss, are rarer now but still possible:
a resume of 3.7 s soon after a move, and a picture that froze for 3.1 s just after it had resumed.

The rounds find the known faults of the release bcdecc3. Played from seed 1 upwards, these showed first:

| Seed | What bcdecc3 does | Check |
| --- | --- | --- |
| 8 | A war of takeovers after heartbeats are lost. It came in 12 of the first 100 rounds. | `moves`, `bystanders`, `resume` |
| 25 | One disk from before a rebuild overwrites the store. | `stored`, `voided`, `tokens` |
| 68 | A removal is acknowledged and not in force, in a room whose id had been used before. | `removed`, `budget` |
| 117 | The same in a partition, on the side with a minority of the store. | `removed`, `budget` |

The last two are rare, so a few hundred rounds can miss a fault of their kind.

## Thirteen seeds on 33677f92

Seeds 49473012 to 49473024 ran once each, on five cores that other work shared. Six passed.
Seeds 49473018 to 49473023 had no violation, but were inconclusive: the audit itself stalled for 1.6 to 13 s.
Seed 49473013 failed `unrepaired` once, which is [the open bug of small budgets](bugs/small-budget-resumes-late.md) by the judge's rule. Its record was not read.

## Forty-eight seeds on 8d1ad12d

Seeds 49473025 to 49473072 ran once each, on three cores of a swamped machine. Thirteen passed, 21 were inconclusive and 14 failed. All but one of the inconclusive rounds named a stall of the audit.

- In 13 of the failures, people could not join in time or the cluster was not whole again. The nine whose records were read had [the audit's own links far behind](bugs/audit-blames-its-own-backlog.md).
  The other four, 49473069 to 49473072, look the same and were not read. Three of those also failed `pending`, and one `events`.
- Seed 49473044 failed `bystanders`. Two nodes of three were cut from all peers, so no node heard another, and two rooms left the third on a complaint. Why the clients complained was not traced.

## The last 100 rounds

Of 100 rounds on new seeds, with three cores each, 82 passed and 9 failed. The other 9 were inconclusive, because the audit itself stalled.
They had 295 faults, 139,000 changes and 22 million packets, with no violation of promises 1 to 4.

| Failed rounds | Check | Cause |
| --- | --- | --- |
| 5 | `unrepaired` | [A budget far below the link's loss](bugs/small-budget-resumes-late.md) left a picture still for up to 14 s. |
| 2 | `messages` | A member was changing devices, and only the new one got a message. That was the judge's mistake, and is no violation. |
| 1 | `events` | Webhooks had not come after 45 s, at a receiver that is down half of the time. |
| 1 | `bystanders` | A room moved off a healthy relay. |

[The final check](final-check.md#the-final-run) has the seeds, and further runs with zones and TURN.

[The journal](audit-runs.md) has the runs on earlier builds, with each round that failed or was inconclusive. [Known issues](../README.md#known-issues) lists the faults that are still open.
A fault that needs a rare order of events can be missed by a few hundred rounds.
