# Testing the fixes of attendance and webhooks

A model tester read the fixes, and tried them on real processes, with Go clients. Each case ran once unless it says otherwise.

## Found and fixed

| Bug | On a952c4fe |
| --- | --- |
| [A closing time in the past cut bills short](bugs/past-closing-time-cuts-bills.md) | No lesson was invented |
| [A lesson behind a long cut was billed for one minute](bugs/long-cut-loses-a-lesson.md) | Right |
| [A stop of the cluster ended a visit as exact](bugs/stop-ends-a-visit-as-exact.md) | Right |
| [A bill waited for relays that were dead](bugs/dead-relays-hold-a-bill.md) | Not run |

## What held

- **An upgrade from a952c4fe, a rollback, an upgrade and the rise to version 3.** Twice on three nodes with that release's clients, and once on five with today's.
  Members reloaded, lost their links and were sent to wait, rooms were deleted, and the receiver was down half of the time. Among 418 visits, no lesson ended and no event was lost.
  Every exact visit was right to 3.5 s. On five nodes, three estimates took in absences of up to 21 s.
- Two rolling restarts and a kill of each node estimated none of 101 visits.
- Attendance could be read through the death of the owner, and then of all three relays.
- A room's next lessons went to its new regions.
- `TestEveryLessonEndsAndEveryVisitIsBilledOnce` passed 60,000 seeds. CI has 500.

## Edited tests

- The test of [slow disks](bugs/slow-disks.md) still has its first seed, and fails on any of twelve. Nine show that bug, the same nine in two runs.
- `TestAttendance` rightly expects an estimate where nobody watched. Its old case of a warm failover is back, as a move to a relay that had heard nothing.

## Leads

- An owner that is paused or cut off believes that it has watched that time. If it got the room back with no mirror from the owner between, it would end visits early, as exact. A unit test showed that, and real processes did not.
- A store of a952c4fe has no pulse, so the first start after it counts as a long stop. If all nodes restart at once, and the first to return has reloaded, a lesson is billed in two parts. No time is lost.
- In a mixed cluster, repeats of a `report.ready` differ by `&lesson=true`. An older node ignores that parameter.
- In one mixed round, three videos paused for 3 to 4 s, just after the machine had stalled. That was not traced.
- Not tried: browsers in an upgrade, and a damaged batch of the backlog on real processes.
