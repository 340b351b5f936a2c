# A model checked the promises from outside, on 7afc7e1c

The tester was a model that had not written the code, and changed none. It ran unchanged nodes as processes on four cores, recorded what Go clients and a backend sent and got back, and judged that record.
The load and checker are [an earlier tester's](testers-of-succession.md), with new faults and checks for a store's leader and for a relay that falls behind. Media was thin, at up to 10 or 15% loss.

**No acknowledged change, confirmed message or billed time was lost.** Eight checks failed, in [four incidents](#what-was-flagged).

## The rounds

| Build | Nodes | Length | Faults | Clients | Stolen | Longest gap across a fault |
| --- | --- | --- | --- | --- | --- | --- |
| 28c08284 | 3 | 110 s | 10: a rolling upgrade from 0.6 with a rollback, the raise, pauses, a cut, a member's kill | 805 | 15% | 1.0 s |
| 28c08284 | 4 | 75 s | 3: a relay falls behind | 645 | 6% | 0.4 s |
| 28c08284 | 6 in 3 zones | 100 s | 6: the zone of the store's leader is killed, paused or cut | 599 | 15% | 1.2 s |
| 28c08284 | 3 | 130 s | 14: kills, pauses, cuts, a restart, an old disk | 846 | 7% | 0.6 s |
| ac21665a | 4 | 230 s | 12: a relay falls behind 5 times, among kills, cuts, a flap and an old disk | 1,666 | 1% | 0.9 s |
| 7afc7e1c | 6 in 3 zones | 190 s | 9: a relay falls behind 5 times, and the leader's zone is lost 4 times | 1,427 | 1% | 1.3 s |

A full CI run shared the machine in the first four, so their times have no verdict, though none missed its bound. Only the last build has both changes to [how a watch resumes](resuming-a-watch.md). The upgrade was not played again on it.

To fall behind, a relay was cut off from the store, the cluster or everyone, or paused, for 7 to 17 s, while 1,200 to 8,000 changes were made elsewhere. Meanwhile its own lessons had a member removed, removed and added again, or muted, or were deleted, or deleted and made again.
After each of the 12 cuts, its counter showed that watches had read their sets again. After the pause, none had.

## The promises

| Promise | Cases in the first five | On 7afc7e1c | Wrong |
| --- | --- | --- | --- |
| 1: frames are identical | 1,582,109 | 476,851 | 0 |
| 2: budget, for each resend on UDP | 14,709 | 4,747 | 0 |
| 3: age, on UDP | 12,379 | 3,838 | 0 |
| 4: calls are linearizable | 72,027 | 20,475 | 0 |
| 4: reads show acknowledged changes | 49,584 | 13,668 | 0 |
| 4: a change ends soon after its fault | 5,941 | 1,703 | 0 |
| 4: removals; revoked tokens | 4,174; 278 | 1,064; 88 | 0 |
| 4: mutes; waiting; hours | 2,720; 4,514; 1,156 | 946; 1,514; 168 | 0 |
| 4, a relay behind: no media after the acknowledgement; the member is told | 114; 26 | 86; 19 | 0 |
| 4, a relay behind: it reads the last change once it is back | 192 | 120 | 0 |
| 5: no gap over 3 s in a stream | 5,822 | 1,647 | 2 |
| 5, a relay behind: its other streams go on | 38 | 30 | 0 |
| 5: a keyframe first; nothing stale | 7,886; 1,582,109 | 2,078; 476,851 | 0 |
| Messages come once and in order; a confirmed one has come | 118,018; 92,548 | 35,052; 24,459 | 0 |
| Presence is billed; absence is not; events match the bills | 3,141; 1,605; 893 | 775; 438; 238 | 0 |
| A short gap ends no visit | 721 | 200 | 6 |

A record with planted faults tripped 26 of the checks, among them the new ones of media and reads.

## What was flagged

- **Two videos were paused for 3.6 and 5.6 s after an admission.** A student at 10% loss, on a link with no cap, had waited for 12 s. The relay then paused two of their four videos, until they were sent back to wait. Sound went on.
  That relay had no fault, though the cut of another ended at that moment, so the promise to resume does not cover it. It happened once, and was neither repeated nor traced. A low estimate after the wait is a guess.
- **Three gaps of 14 to 15 s each split a visit in three.** In each, the room changed hands during the gap. All the time was billed, once. That is [the chosen design](books.md#gaps-near-the-limit), but the manual says without exception that such a gap ends no visit.

One more lead: a killed store member took 12 s to be ready, 8 of them after it had caught up. That followed about 9,000 extra changes. Two others took 2.5 s or less.

## Not checked

- The exact count of late NACKs. The counter rose, but was not compared with what clients sent.
- Budget and age on TURN, and RTP headers. Frames were compared by checksum.
- Full bit rates, links with a cap, pacing, a storm of 600 subscribers, and scale.
- Browsers, WHIP, clients of 0.6, recordings, erasures, restores, regions, an external etcd and wrong clocks.
- An empty disk, a forget, a drain by the API, a lost quorum and a loss of power.
