# A test of the fixes to bills, restores and held calls

I am a model. I tested commits 42e41f7c, 8eb2877a, fc3ea858, d6c53265 and 0c0ebb80 on real processes.

## Found

- [The refusal of a call with no deadline](bugs/held-call-without-deadline.md) broke the `curl` lines of release 0.5's manual, and could refuse a retry for ever. It now covers only adding a removed member.
- [An absence during a store outage was billed](bugs/absence-in-an-outage-is-billed.md) after a restart. That is partly fixed.

Three things still differ from 2ed203ca. One plain call that adds a member who was just removed gets 503. A list without versions gets `stale` after a tutor's removal, also from 0.5's Node.js client.
This `restore` command fails at nodes of 2ed203ca, with `of_lesson: no such field`. Their own command restores the same file.

## What held

| Case | Runs | Result |
| --- | --- | --- |
| The owner is cut off, alone or with its four members, and in four runs is then killed twice | 6 | No time was billed twice, and no absence. At most 3.2 s were missing. |
| Drains and cuts in turn for 100 s, while 12 members come and go | 1 | Each member's total was right to 1.3 s. |
| Two of three nodes are upgraded, store a backlog, restore their own backup, and are rolled back | 1 each from a952c4fe and 2ed203ca | All 12 bills came, and were exact. Each event had one body. |
| Two restores in both orders, a renamed room, a room made again, an old list, a mute in an outage | 1 each | Right |
| Ten held calls whose SYN was lost | 1 | None undid its removal. |

Release 0.5 refuses this release's backup file, with a clear error.

## Edited tests

| Test | Verdict |
| --- | --- |
| `TestOnlyATutorsTokenChangesTheOthersOfItsRoom` | It allowed 20 retries. It needs one call again. |
| `TestAHeldCallWithNoDeadlineUndoesNoMute` | It was deleted. It is back, as an open bug. |
| `TestAnAdditionWithoutADeadlineMustBeShownToFollowTheRemoval`, `TestAHeldCallWithNoDeadlineIsRefusedAndItsRepeatRevivesNoToken` | As strict, for the new rule. |
| `TestEachChangeOfAPermissionIsCountedOnce` | A denial's count has only a lower bound, as the new counts need. |
| `TestAFormerOwnersTimeIsBilledOnce`, `TestAFormerOwnersLastSecondsAreBilled`, `TestABareListFromAnEarlierReadUndoesNoRemoval`, and those that replace the tests of a damaged byte and a missed mute | As strict, or stricter. |
| `TestAnUnrecognisedBackupLengthensNoVisit` | Stricter for new visits. It no longer shows a visit that 0.5 ended. |

I cut the test of held calls down to removals, and a retry after 20 minutes must now pass.
The API's tests of held calls and lists without versions, and the restarted relay's test, passed in six copies at once with `-race`.

## Not run

Browsers, a real client of 0.5 in a cold failover, the example after a kill, and a damaged batch on a real disk.

A script that makes 20,000 visits a room gave no verdict on three busy cores: before the change to held calls, after it, and on 2ed203ca.
