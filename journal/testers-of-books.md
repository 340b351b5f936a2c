# A model tested the books and the lessons' API

A model that had not built them ran 2a7b4f5e as separate processes, on four cores that other work shared. Its own checker compared events, attendance and `/lessons` with what each client had sent and received.

## What ran

| Run | Faults | Cases | Wrong |
| --- | --- | --- | --- |
| Two rounds of 130 s, on three and four nodes | Pauses, cuts, drains, outages of the store, pauses of all nodes | 277 clients, 291 visits, 95 bills | No second was billed twice or unheard, and none was lost. 7 of 27 bills had the wrong metadata. Two visits came in pieces. |
| An upgrade from 0.6, with a roll back and no raise | Two kills, a pause, a cut | 118 visits, 33 bills | None |
| A whole upgrade, to the build with the fixes | A roll back, the raise, three kills, two cuts | 92 visits, 28 bills | None. A `lesson.started` from before the raise has no `lesson`. |
| Two rounds of the build with the fixes, with no stall | 17 faults, among them a kill of all nodes | 310 clients, 315 visits, 102 bills | None, and no extra piece. All 29 bills that were checked for it had their booking. |
| Twelve lessons in one room, in Chromium | Six kills, two pauses, two reloads | Ended by `lesson.end()`, by `/end` and by leaving | None. Each end was within 0.5 s. |
| A restore from mid-lesson, twice | All stores lost | 3 bills | None. The repeat had its ID, and was shorter and marked. |
| An outage of 30 s, then a kill of all | Only one standby kept its book | 35 s | None: 4 s, and a further bill of 31 s |
| A student waits and reloads beside a cut-off standby | Three kinds of cut | 3 | None |
| The manual's calls, with bad input | | About 35 | None |

Earlier bugs stayed fixed. A backup of 6.2 million visits took 57 s, and its restores about 480 s on swamped cores. Four rooms of about 20,000 visits were restored whole.
Restarts kept the cluster's version, and refusing receivers held up no bill. A backlog of 12,322 batches was counted exactly. A case with 128,000 refused events gave no verdict beside other load, since only 84,630 were stored in its time.

## Finds

- [A bill carried the next booking's metadata](bugs/bill-names-the-next-booking.md).
- [A rebuild lost the time that the surviving disk's book had](bugs/rebuild-ignores-the-books.md).
- [After a return to a snapshot, a dead relay's book billed time again](bugs/old-book-after-a-snapshot.md). It was fixed later.
- A book that could not be written had no alert. By reading, a disk that hung also stopped the store's copy.
- The manual said that adjoining periods add up. Their visits do, but `seconds` is rounded in each.

## Extra pieces

Both visits that came in pieces were of a client that never got into its lesson, while the cores were swamped. The first bill ended where the owner had last heard it, and the second piece came over 25 s later.
That fits a standby's book: it is believed unless its span continues a visit whose end an owner saw, and these began 1.3 s and 4 s after that end. A bill never changes, so the gap is not billed. The books themselves were not read.

## The edited tests

None was found weaker. The test of 0.6's disk now expects 74 s from a rebuild, which is what that disk heard. The checks of unheard time now cover estimated visits too. The deleted tests were of pulses, stops, estimates and release 0.5, or have moved. The audit's judge counts each visit of a further bill once, but does not ask that a first bill came.

Eight faults were planted in `internal/store/room` and `internal/control/bills`. Seven failed a test in those two packages, one of them only a new test. Forgetting a lesson's earlier owners failed none, and now has one.

## Leads with no time

- By reading, a dead relay's book may also bill time again if a deleted room is restored while it still waits for that relay. [It did](testers-of-the-ledger.md#finds).
- After a restore from an ordinary backup, relays drop their books.
- Wrong clocks, an external etcd, recorded lessons, and more than four nodes.
