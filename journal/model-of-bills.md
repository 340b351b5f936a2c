# A model of bills with the whole API

## The problem

The first model of bills passed 3,000 seeds, and testers then found wrong bills that needed no fault. It had two students, one room that was never deleted, and one call. It copied the store's write and the lesson's hearing, and its standby heard only people who were at an owner. So it ruled out the very bugs that the backend's calls and the peak showed.

## What was chosen

`TestEveryBillIsRightWhateverTheBackendDoes` in `internal/control/bills` plays a permanent room for four busy minutes and four quiet ones, in virtual time. `-schools N` sets how many seeds, and `-first-school` the first. A seed that fails prints its whole story.

- **The product's own:** the API's handlers, `store.Store` with its backup and restore, `lesson.Lesson`, and `bills.Keeper`.
- **The model's:** an etcd in memory, the network, the clients, the sending of events, and what package `cluster` does around a join, upkeep and a takeover.
- **Calls:** all that can change a room or a relay, often two within 3 s. The backend answers bills by deleting or rebooking. A test fails if `openapi.yaml` gains a changing call that the model neither makes nor lists as apart. Twelve are apart, since they concern only archives, holders and links.
- **Faults:** crashes with and without the disk, cuts with and without the class, outages that end at different times, lagging watches, late and repeated mirror calls, clients that reach only a standby, clocks up to 300 ms apart, a rebuild, and the raise from version 3.
- **The judge** has what a receiver has, and each packet's true life, role and booking. It also checks the lesson that each report's sample and each recorded packet names.

| Option | Why not |
| --- | --- |
| Grow the first model | Deletion, remains, backup and restore would all have been copies, of code that was being rewritten. |
| A real etcd | Its timeouts run on the wall's clock, so a busy host would fail seeds. |
| Each `Keeper.Run` in its own goroutines | Their order would vary. Taken in turns, 24 seeds gave the same 4,419 lines twice. |
| The cluster's simulator | It has the real planner, but a store with no attendance, and it steps in milliseconds. |

A seed takes about 0.3 s of a core, so 12 run by default.

## Each rule, taken out

These count the seeds that fail only without the rule. They were taken while the model still grew, so they show only that it sees each.

| Without | Seeds that fail | As |
| --- | --- | --- |
| A standby hears only guests who got in | 22 of 100 | Billed unheard |
| Spans keep their stamps and cuts | 2 of 100 | Billed while barred |
| A change of role ends a visit | 8 of 300 | Billed in another role |
| No call begins a lesson | 11 of 300 | A lesson that nobody held, unpaired events |
| A restore begins a life | 2 of 300 | Not billed, another booking |
| A deleted room leaves remains | 6 of 100 | Only doubted |
| Metadata goes by an event's time | 76 of 100 | Another booking |
| The owner foresees a lesson's end | 8 of 300 | In another lesson's report |
| A readmitted page goes by its device | 1 of 300 | Outlasts an end |

The rule about calls failed no seed of 300 at first. Calls came every 15 s, and too few pairs fell within the owner's next write. The backend now readies the room right after `end`, and is busy in some seeds.

## What it found

- A relay that had been cut off with its class got the room back by a join. Its visits went into a lesson that began 83 s after them.
- An admission while all relays were down was announced in one lesson and billed in the next.
- A watcher's visit could outlast its lesson by 15 s, and below version 4 late time went to a later lesson.
- [An owner that had missed an end brought its guests back](bugs/stale-mirror-outlasts-end.md).
- [A page that was reloaded on a former owner outlasts an end](bugs/reload-outlasts-end.md).
- Late time of a restored room continued a restored visit, and billed 1.5 s twice.
- A change of roles, new hours and a deletion within a second left a lesson with no bill.
- [A cut-off relay's time is billed in the lesson after an end](bugs/late-time-crosses-an-end.md).
- [Eleven rarer ones](bugs/rare-seeds-of-bills.md).

The judge has since lost its exemptions for void visits and for pages that the store never had. It also owes what an owner with no store has served while a call was pending.
Each range below was played once, after the cures of the one before. So the last shows a rate of under about one in a thousand, and not that none is left.

| Seeds | Wrong |
| --- | --- |
| 30,000 to 32,999, before those changes | 2 |
| 40,000 to 42,999 | 6, of which a cure had caused 5 |
| 50,000 to 52,999 | 2 |
| 60,000 to 62,999 | 1 |
| 70,000 to 72,999 | 5 |
| 80,000 to 82,999 | 0 |

## Wrong guesses in the judge

- A relay that is cut off serves a deleted room, and its events keep that room's last booking. The judge first wanted the next room's.
- Such a relay also hears a member in their former role. The store's role is as true then.
- A call that sleeps stops the whole school, which looks like time billed unheard. Erasures sleep below version 4, so they wait for the raise.

## What it lacks

A return to a snapshot and a full disk are only in the first model. Neither has a cluster with no webhooks, a lesson of 200 visits, a write whose answer is lost, expiry, or a real earlier release. It does not check that a watcher's time is billed, only that none is billed wrongly. After a rebuild it owes nothing from before, and lets one ID have two bodies.
