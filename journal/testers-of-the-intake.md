# A model tested the intake, lulls and takeovers that race changes

The tester was a model that had not written the code. It ran real processes in network namespaces, on four cores of a busy machine, with thin media. Each figure is from one run unless it says otherwise.

## Finds

### One school's full link closed the cluster to everyone

Three relays carried 30 classes of three behind one link, and six pairs at home. A download filled the school's link for 20 s, while 12 more pairs came from their homes.

| The school's addresses | Build | Newcomers kept out, of 24 | The homes' pictures frozen | The school's sound late |
| --- | --- | --- | --- | --- |
| 64 in many networks | 0.6 | 12 failed | 0 | 63% |
| One | With strain | 14 failed | 0 | 62% |
| 64 in one /24 | With strain | 24 were told `full` | 27% | 24% |
| 64 in one /24 | Now | 0 | 0 | 64% |

There were two causes. Each address of the pool had a voice, so the relays took the queue for their own, and shed everyone's video. And a queue at most clients was believed after 7 s, even if all other places had none.
Now a public /24 is one place, as it is for [shared links](shared-links.md), and a queue that spares half of the places closes no relay. Private addresses still count singly, since load generators share a subnet.

**The mistake helped the school,** whose sound was better while all video was shed. Its classes had cameras of 24 kbit/s that do not adapt. Shedding for one place alone was not tried.

### Bursts of loss between relays refused lessons again

Strain had replaced the check of whether clients lose packets too. Five bursts of 2 s, which dropped a tenth of the heartbeats and no media, then refused 20 newcomers of 120 on five nearly empty relays.
That check is back with its test, and the same run refuses nobody. [Bursts that meet the clients too](bugs/burst-of-loss-refuses-lessons.md) are an open bug again.

### A zone's first takeovers held up its last

This was seen only in the simulator, in three seeds of 36. The store's new leader went from 48 people to 84, and sent them all video until its heartbeats showed a queue. That reached 1 s, and the last relay's succession waited behind it.

| Tried | Result |
| --- | --- |
| A spent relay's video may grow by 40% a second, queue or no queue | The seed still fails. |
| **Its growth counts as video given up,** which returns only while no queue stands | All of 36 seeds pass, with queues of 1 s. Without it, three fail. |

It costs the moved lessons on such a relay some seconds without video. It was not measured on real processes.

### `tools/rig/rush-network` had its addresses' bytes reversed

They differed in their first byte, and one in 200 began with 127. It now uses 200 networks of the range for benchmarks.

## What held

| Case | Result |
| --- | --- |
| Three relays of 0.6 and two new ones, with 241 changes across a cut from the clients, a cut from the cluster and a pause | Every promise held. The worst resume took 0.6 s. |
| The same with new relays, and Go clients of 0.6 | Every promise held, with 0.6 s. An earlier run had no violation and no verdict, since its generator lagged. |
| 171 changes across one-way cuts, a drain and the leader's pause, on links that had long lost nothing | No violation in two runs, with 0.8 and 1.5 s. Neither had a verdict, likewise. |
| Two bursts of 2 s, or one of 5 s, that met the clients too | Nobody was refused. |
| Chromium joins while two nodes of three stand still for 6 s | It made five dials in all, and played 2 s after they woke. |
| A muted pair in Chromium, at rest and then through its owner's pause | No dial, move or "Reconnecting" at rest. It heard again in 0.5 s. |

## Changed tests

They were read, and not run against broken builds.

- `handover_test.go` asks more than `claim_test.go` did: the heir serves after one write. No test now races a change against the second write, which only the watches wait for.
- The test of a second burst that meets the clients had become a copy of its neighbour, since nothing read the clients' loss. It reads it again.
- The tests of a full network's end, of relief and of the refill follow their new rules, and are as exact as before. So are those of the line and the search. An unreached owner is now reported to the standby up to one try later, which is 4.5 s in `unreached.txt`.
- The checker's longer memory lets an old packet be compared, and still judges a resend's age.

## Leads

- A relay whose only clients are one school's still takes that link for its own. If all relays are so, [outsiders are refused](bugs/relays-of-one-school-refuse-others.md).
- A relay that rations learns a newcomer's address only in the second in which it monitors that room.
- If nodes of 0.6 and new ones all start at once on an empty store, a new one can set cluster version 4 and evict the store's members. That happened in both tries.
- Not tried: the SDK of 0.6, a line of thousands, a cluster large enough to leave nodes to the store, and a silent crowd on real processes.
