# A test of the fixes for programs, and of the tests for a busy host

The tester is a model that wrote none of these changes. It mended its own three finds, and nobody else has tested those mends.

## Finds

Each showed on real processes, and passed with its trigger left out and after its fix.

- [A change made right after a cancel was still undone](bugs/change-right-after-a-cancel.md). A first try found nothing: its proxy delayed both calls, which kept their order. It takes one slow connection.
- [A gateway blamed a program for its own slow join](bugs/early-sound-is-too-slow.md). 0.7 passes.
- [Metadata with U+2028 grew past its limit](bugs/metadata-grows-by-a-separator.md). 0.7 passes.

## What held

| Case | Result |
| --- | --- |
| A program stops reading for 7 s during 600 messages to all. Again with the owner killed. | The other student had all 600 meanwhile, and none was confirmed. The program then got each once, in order. |
| A synthesizer at 0.85, 0.93 and 0.97 of real time, and then at 1.3, 3 and 5 | All 4 s were sent. |
| A paused gateway's abandoned dial, after the mend | The live stay goes on. |
| A tab shared twice: the new SDK on relays of 0.7, and the SDK of 0.7 on new relays | Heard each time, with no error. |
| A router holds the bench's packets for 35 s | No violation is reported. |
| Names that begin with a space, a direction mark, a flag or a separate accent | Four right initials. |

## The changed tests

Each was played on a spoiled build. "Timed" is a failure that has no verdict while the host steals over 20%. There such a test is less strict than it was. On a calm host its bound is the same.

| Test | As strict? | Spoiled build | Result |
| --- | --- | --- | --- |
| `TestAThrottledViewer…` | Yes | No flow is followed alone. The queue's wait is ignored. | Fails on each |
| `TestShortRoundsFindNothing` | Yes, but that no round was judged is timed | The bucket never refuses | Fails, in four rounds |
| `TestATicketIsOneDial…` | Nearly: a needless `queued` or 204 now passes | A removal leaves the ticket. Every ticket gets 204. | Fails on each |
| `TestThePromisesHoldOnTURN` | The test is unchanged. The bench now accepts a witness that is late by its question's way there. | A witness claims a quarter of its time. A resend has a wrong bit. | Fails on each |
| The same | | The bucket never refuses | **Passes.** Its losses of 2 and 3% probably never empty the bucket. |
| Five tests of moves with `survives` | Timed | A client sleeps 3.2 s at a move | All five fail, timed |
| `TestAFaultAfterTwoMoves…` | | A client stops moving after 12 s | Fails on any host |
| `TestAKeptConnection…` | Timed | 70 strays are allowed, not 5 | Fails, timed: 6.4 s |
| `TestAClientWhoseFlowsHaveAllDied…` | Timed | A standby waits an hour for a reply | Fails, timed: 208 frames |
| The same | | The client never sends `reopen` | Passes, since the standby offers unasked |
| `TestANodeThatIsCutOff…` | Timed | A dial is held for 12 s | Fails, timed |
| `TestTheExampleAnswersAQuestion` | No: a wrong sum was timed too | The example adds | Fails, timed. The new `TestTheExampleMultiplies` fails on any host. |
| The audit's stale packets | Yes, unless recorded stalls cover the excess | Every stale packet is excused | The judge's tests fail |
| `TestOnlyARoomInDoubt…` | Stricter: it names the room that leaves none | Remains always. Remains never. | Fails on each |
| `TestChangesWaitForAStandby…` | The same assertions, with a second write allowed in one case | A handover passes over no standby | Fails in both cases |

0.7 lacks that last test, and writes no handover. There [every takeover that loses to a change](succession.md) needs a second write. So the test asks no less than 0.7 does.

## The features that were taken out

A search of the whole tree found nothing of the document camera, the test call's page, H.264 or WHIP, beyond what 0.7 has: `/v1/check`, and H.264 in exports.
The changes since 0.7 were read for the Go client, the protocol, the negotiation, the pages, the SDK's entries and 17 of the manual's pages. The SDK's inner modules were only searched.
No other feature came, and nothing of 0.7 was seen to be missing. What is new to users belongs to fixes: `cannot_add`, the message kind "own age", and sound that is cut at any byte.

## Leads

- The example prints an export for each student in each lesson of a booking, also one that they missed. That was read and not run, and no export was made.
- A program that gives up a stream after an odd byte, and sends no `clear`, shifts all its later sound by a byte. 0.7 closed its socket.
- A program that closes on reading a message may never answer the ping behind it. The sender would then be told `undelivered` of a message that was read.
- A stream whose jitter is always over 60 ms may never count as live, and would then keep the delay of a stall.
- The `post` of the node's tests hides `queued`, so these tests no longer show a ticket that waits needlessly.
