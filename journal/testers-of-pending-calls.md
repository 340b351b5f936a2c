# A tester's check of the fixes to pending calls, admissions and reloads

The tester was a model that had not written the changes (c55a3f81, 1d75f5c2, f4c8ad36, af7083f1 and bf194015). It ran three unchanged nodes in network namespaces, with webhooks on and a process for each client.
Bills were compared with the clients' own times. Each case ran once, on three busy cores.

## Finds

- [A stored void visit lengthened its lesson](bugs/void-visit-lengthens-its-lesson.md). The changes caused it, and it is fixed.
- [An empty visit let a standby bill time that nobody was served](bugs/empty-visit-lets-a-standby-bill.md). 57ca6be4 has it too, and it is fixed.
- [A deletion during an upgrade can raise a false doubt](bugs/upgrade-raises-a-false-doubt.md). It is open, and its bills are right.

## Cases

| Case | Result |
| --- | --- |
| Upgrade, rollback, upgrade and raise under 12 lessons, from 0.7 and from 0.6 | Each has one bill, right to 0.2 s, and its joins and leaves pair. Each run had one false doubt, and a run with only this program had none. |
| The disks and a backup of 57ca6be4, with eight void visits | The first find. Now every answer is the same. |
| The lab's tests of a rolling upgrade and of old disks, from all three programs | They pass. One run beside two random rounds made too few calls to judge, and passed alone. |
| A cut of 9 s with ten kinds of pending call, with and without a kill of the owner | No second is billed twice, and none is off by over 2.9 s. |
| The owner loses only the other nodes, and a student is barred 0.2 to 8 s later | Nothing is billed after the answer. |
| A reload on a cut-off owner, then an `end` and a move | The page gets `closed`, and begins no lesson. With no `end` it goes on. |
| Admissions and new roles in ten quiet rooms, around a kill of their owner | One bill each, and the right visits. One began 4 s before its call's late answer. |
| All nodes restart with no disks, and seven ways to come back | Every second once. A class that all reloads gets up to three bills, since the gap can come in one of its own. |
| A random round with releases swapped under it, 152 visits | One room that was restored 0.4 s after its deletion was billed twice, and one repeat had later metadata. Both fit [what 0.7 does](bugs/restore-beside-release-0.7-bills-twice.md), but neither was traced to a node. |
| Two random rounds with faults, 195 visits | The second find. Five further bills adjoin a visit, as the manual allows. |

## The changed tests

- The judge's new `visit.Role == p.storedRole` excuses no packet that was owed before, since both roles were then the same. The two exemptions that went, and the packets that are newly owed, make it stricter.
- Dropping the stored role of an earlier life's packet is right, and makes "billed unheard" stricter. But `barredIn` took any such packet as an excuse, even for a visit of the next life.
  Now only a life that the visit can be of excuses it. Seed 71,606 and seeds 200,000 to 200,999 pass with that.
- The other changed tests want what the manual promises, and are as strict. The stored book in `room`'s test class is what a real owner writes.

## Leads with no time

- A role that changes while the owner is cut off loses up to 3 s before the change, as left-over time. That is within a visit's accuracy, but 2 to 3 s each time.
- One report lacked a lesson of 8 s that had ended 6 s before all nodes were killed, and named nothing as missing. Its room was deleted and made again twice afterwards. It was not repeated.
- No browser was used, so the SDK's handling of the new token is unchecked.
