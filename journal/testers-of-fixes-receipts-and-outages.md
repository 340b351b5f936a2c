# A test of the fixes to receipts, and to bills after a store outage

The tester is a model. It read the changes to messages, estimated visits, the Go client's `Close` and `storeCall`, and ran nodes as separate processes with an earlier tester's rig. Its three cores were often starved.

## Found and fixed

| Find | Before | After |
| --- | --- | --- |
| [A lesson outlasts a store outage, and its relays die.](bugs/newcomer-cuts-an-outlasted-lesson.md) | 12 s billed for 78. Still cut at the last write after another tester's fix, in 2 of 2. | Right, 2 of 2 |
| [A standby restarts in an outage, and splits a visit.](bugs/standby-splits-a-visit.md) | 1 of 1 with a late owner, and 0 of 1 without | Right, 2 of 2. The room moved in one of them, as it had in the wrong run. |
| [A client closes while only its dying owner has a socket.](bugs/go-close-keeps-removal-pending.md) | 6 of 10 rooms pending | 0 of 5 |

The first two were regressions since 8d1ad12d. The SDK had the third too, by reading. Nobody else has checked these fixes.

A bill of 115 s for 156 had been unexplained. With all nodes down for 48 s, the same scene billed 94 s for 142, in two visits that lack just that time. The manual promises so. The other run's slow restart fits that, but its record was not seen.

## What held

- Clients of a952c4fe on new nodes, with seven faults: 20,279 deliveries, and none was lost, repeated or barred. Every check of bills passed. Three of the first joins took 6.9 s, where 6 s is the limit.
- The storm of permissions and chat: 18,992 deliveries, and no violation.
- Five other scripts of messages, and three of bills, once each.
- A student waited for 30 s while a standby was cut off and then restarted. That time was not billed, in three runs.
- After the fixes, a start in stages and a standby that outlives the quorum were still billed right, once each.
- `storeCall`, the dating of comings and the longer receipt showed no fault by reading. A relay of a952c4fe ignores a receipt's further numbers.

## Edited tests

| Test | Verdict |
| --- | --- |
| `TestAfterAMoveNoSendFailsForOneWhoJoinedSecondsLater` | Only its mark is gone. As strict. |
| `TestAShortStopAddsNothingToTheVisitOfSomeoneWhoHadLeft` | Its new input has the relay run on after the leave. The old input is still an open bug's test, which allows the 3 s of a visit's accuracy. Sound. |
| The two tests of a relay's own pulse | One more key, still compared whole. As strict. |
| The renames of `ClaimLessons` | As strict. |

## Not checked, and leads

- Old and new nodes in one cluster, and receipts in a real browser.
- `TestAnOwnerThatFailsWithAStandbysAnswerIsSurvivedThoughSignallingStalls` missed its 3 s once, on starved cores. The rest of `client` passed.
- `internal/lab`, and most of `internal/node` and `internal/store`.
- The write after an outage came 12 s after the store's return in two runs. Until then the [open bug](bugs/standby-bills-lost-quorum.md) can show.
- A node that ran on through an outage learns no stop for the rooms that it finds stranded. By reading it bills them until it notices.
