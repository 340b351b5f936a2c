# Checks that had been loosened

A model read the history up to ce391a4, and listed the tests that had been loosened, skipped or given an excuse. This is what became of its first 23 rows.

Every writer and checker here is a model. **Read** means that one which wrote neither the loosening nor its repair compared the check with the one that it replaced. **Ran** means that it also ran the test.

## The audit and `bench`

| # | What had been loosened | What was done | Checked |
| --- | --- | --- | --- |
| 1 | A late resume after two moves was only counted. | It fails the round, as `in a row`, or as `resume` past 10 s. [The bug is open](bugs/moves-in-a-row.md), so `make test` reports the first kind as known. | Read |
| 4 | Full cores, or any stall, excused a move, a silence or a late resume. CI passed with no round judged. | Full cores excuse nothing. A stall excuses its own length of a gap, and a move only if it took 200 ms of the second before. Such a round is no pass. A cluster that does not start, or admit everyone, fails the round. With no round judged, the test plays up to four others and then fails. It skips, and says so, only on a system that forbids user namespaces or `/dev/net/tun`. | Read and ran, but for the skip, which its reader added |
| 11 | Pictures were timed only under the default budget, and direct clients only after a settled fault. | Every resume is timed. A late one under a budget that cannot repair the link fails as [`unrepaired`](bugs/small-budget-resumes-late.md). After a hurried or overlapping fault, a direct client has 3 s from when the cluster is whole. | Read. "Can repair" asks for a burst of three packets, a figure that was set after a failed round. That is still stricter than the default budget, which it replaced |
| 12 | A burst of loss ends in 200 ms of silence. | Kept. The old link lost two in three of TCP's repeats, and the promise is for 15%. Tests hold the rate for dense and for sparse packets. The slow joins that it had shown are real, and `bench real-lessons` still shows them. | Read |
| | "Whole" waits until everyone hears. | Kept. It moves only the clock of overlapping faults, for which no time is promised, and its own limit of 25 s now covers more. `ready` still strikes before clients have settled. | Read |
| | A second device came 5 s later or more. | The race is drawn again. The protocol lets either stay, so `races` fails if neither does. | Read |
| 13 | Late resends passed, up to the relay's own count. `bench`'s test could skip every run. | None passes. Up to one batch of 64 that the relay counted makes a run unjudged, and more fail it. An unjudged run says so, and is played once more alone. The test fails if none was judged. | Read |
| 16 | A freeze of 3 to 10 s on a sound relay was only counted. | It fails the round, as `freezes`. [The bug is open](bugs/long-freeze-on-a-sound-relay.md). | Read |
| 19 | A move passed as evening out after 4 s of a third more load. | It needs what the manual says, less a second: 15 s of that, or 5 s and twice the load. | Read |
| | So did one to the far end of a cut, and `killchild` cures itself. | Kept. The manual bars only a relay that was paused, heard no peer, missed the store or lost a room, and the far end need be none of those. A node restarts its member by itself, so that fault does end. Either move must still even the load out, and go unheard. | Read |
| 20 | A relay that missed a rebuild was excused everything until 10 s after its cut. | Its budgets and ages are judged. It may serve someone only if the restore alone removed them, and is `pending` with that relay's name. Anything else fails as [`left out`](bugs/relay-left-out-of-a-rebuild.md). | Read |
| 23 | Clients with no standbys were excused from the 3 s. | They are timed, and [miss it](bugs/cold-resume-is-late.md) on lossy links. A new test shows that, as expected to fail. The old excuse could also hide a wrong start behind five late resumes, and now cannot. | Read |

Row 13 hid more than it seemed to. Under the race detector on three shared cores, 11 of `bench`'s 12 faults were skipped, and the test passed.

Row 11's first version was wrong twice. It failed two rounds, since it took any freeze under a budget that cannot repair the link for a violation, also with no fault, though the budget binds first.
It also held that a burst of 1,500 bytes can repair a link that loses three packets in a row. Under that burst and a ratio of 0.25, a picture at 15% loss stood for 3.5 s in an earlier record.

## The other tests

| # | What had been loosened | What was done | Checked |
| --- | --- | --- | --- |
| 2 | The cover's picture could step back by the relay's own error. | Restored, and stricter: no step back, also with an offset that is 250 or 350 ms out. [The bug is fixed](bugs/cover-steps-back.md). | Read |
| 3 | Shedding could take 13 s. | Restored to 1 to 4 s, and 5 s to settle. [The bug is fixed](bugs/slow-shedding.md). The still earlier bound of 2 s fails at the mildest load, which a shard waits out for 3 s on purpose, since a takeover looks the same. | Ran, with both bounds |
| 5 | Every camera was VP8. | The cover's test runs in AV1 too, and [the wrong blocks](bugs/av1-wrong-blocks.md) have a test that is expected to fail. **In part:** the tests of repair and of withdrawn pictures still use VP8 alone. | Read |
| 6 | `up-thin` dropped the SDK's lossy rooms, and 20 kbit/s. | Both are back, with their first bounds. The plain client's bound of 0.197 stays too. It caught [a regression](bugs/untimed-audio-freezes-thin-uplink.md), which is fixed. | Read |
| 7 | A page could take 6.5 s, against a bound of 4 s. | The bound is checked as [expected to fail](bugs/slow-first-page.md), and the ceiling must go once it is met. **In part:** the ceiling is still 6.5 s, and `sim`'s joins still have no TCP. | Read |
| 8 | The browsers' failover had no time limit. | Both faults are held to 3 s. A new picture counts only once the old connection is closed. | Read |
| 9 | Other relays were drained, so that no room could move. | No test does that now. Firefox's cover is checked through a move. | Read |
| 10 | No test asked that a pending change ends. | One asks for that within 5 s of a crash, or 1 s of `relays forget` where a client has vanished. The timer of 30 s, and failover without a quorum, stay withdrawn: each let a relay act against an acknowledged change. | Read |
| 14 | `share-of-peak` lost 100 kbit/s. | Restored to 1,400. | Ran, thinned as in CI |
| 15 | Eight tabs had standbys only on eight cores. | They have them on any machine. | Read |
| 17 | The quickest of several elections counted. | Six must be early, and one may be late. A try beside slow writes is not judged. On a machine that stays slow the test skips, and says so. | Read |
| 18 | Any election raised the simulator's 1 s to 3 s. | It adds only its own length and 400 ms. A second fault on the heir, or a failing disk, still raises it, and never past 3 s. | Read |
| 21 | Two scenarios were given more rooms, to pass. | Both are also played at their first sizes, under the same bounds. | Ran |
| 22 | CI thins large scenarios, and leaves out those with a relay's fault. | The storm is played whole. **In part:** other large ones are still thinned, and those with a relay's fault need `bench`, whose tests play twelve faults at a small size. | Ran |

## Tests that changed since ce391a4

The same model read every other line that was changed or removed in an existing test, up to aaabd21. These are the ones that ask something else than before.

| Test | Is it as strict? |
| --- | --- |
| `TestCrowdOnATightLinkDoesNotTakeItselfForADownload` | For the product, yes: its bounds, workload and seeds are the same. Its control is weaker. It asked that 40% of frames be late without the shared time of day, and now that sharing it saves 15% of the early late frames. |
| The audit's `rebuild N` | Yes. A restore that is pending on that node counts from its answer, which is sooner than an acknowledgement. It took a wait for any relay for that, and now needs that node's name. |
| The audit's `budget`, after `rebuild N` | As strict as the promise. It [took a pending restore for an acknowledged one](bugs/two-buckets-in-a-rebuild.md). A device that is left on the awaited relay is now judged by itself, until a later change is acknowledged. This row is by the change's author. |
| `TestAPendingRestoreStoresEveryPageAndCountsEachRoomOnce` | Yes. Its stand-in for a node follows the API's new `run`, and counts as before if the command sends none. The assertions are the same. |
| `TestAHandshakeClosedJustAsItFinishesEnds` | Not in one respect. It no longer forces one race inside pion, whose `DetachedConn` is no longer used. It closes at four stages instead, and fails on any goroutine that is left. |
| TURN's connections past the limit | Yes. The limit moved to `connlimit`, and is tested there and through TURN. |
| `TestStolenTimeIsWorkAndWaitingIsNot` | Replaced with its rule, which was [the bug](bugs/time-that-others-take.md). |
| `TestWhatIsAdmittedLosesNoVideoInADeathOnCoresThatOthersTakeAThirdOf` | No video may pause, as before. Its floor on the load that is admitted fell from 0.55 to 0.5, with a fix that admits fewer lessons. The test is newer than ce391a4. |
| A `state` with no body, and the roster's word on an absent microphone | The expected answers changed with the product's. Another malformed `state` is still refused. |
| The rate of the stand-in's audio | Yes. It is timed by the video's stamps, since audio has none now, against the same bound. |

## Tests that changed since 4f52032

Models that wrote none of these changes read them, and did not run them. Changes that are not listed here are as strict, or stricter.

| Test | How it differs |
| --- | --- |
| `TestAMemberThatIsCutOffDuringARebuildYields` | It no longer founds a store with a member absent, which [the new rule](bugs/four-blank-disks.md) forbids. Its assertions are the same. |
| `TestALeaveIsStoredThoughItsRelayCrashesRightAfterIt` | It must now pass. For a while one of its two leaves was posted. It has its first form again, with both on sockets, and a second case posts both. |
| `reach_test.go` in `internal/node` | It must now pass, with the same 10 s for a join. The relay may take several rounds of lessons to become unfit, where it had one. |
| `TestEveryFastFlapIsFoundOutInTime` | It must now pass, on more links and phases. A proof by silences counts too. |
| `TestMembersWhoStayAwayAreBookedAgainstTheCapacityAndNotTheSlack` | It seats two members in place of one, since a tutor alone is [now booked for sound only](bugs/waiting-tutors-close-cluster.md). |
| The stand-ins' measure of a resume | A stall that ends on the camera's other encoding is no longer charged to a resume. Figures from before cc7a9ea cannot be compared with later ones. |
| `sent()` in `web/test/choice.test.js` | For a while it ignored video tracks with no label. It now ignores only a canvas that is wholly black, and only in Firefox, whose idle senders [need one](bugs/firefox-floods-after-off.md). It first asserts that real devices are seen. That repair is described by its author. |
| `TestAPendingRestoreStoresEveryPageAndCountsEachRoomOnce` | For a while it counted one try. Now each page's first try is stored and answered `unavailable`, and the command's printed total is checked after that and the waits. |
| The audit's `budget` | A device that a pending restore left behind has [its own bucket](bugs/two-buckets-in-a-rebuild.md). That is as strict as the promise. |

## Tests that changed since 670185f

Models that wrote none of these changes read them, and did not run them. Changes that are not listed here are as strict, or stricter.

| Test | How it differs |
| --- | --- |
| `web/test/cover.test.js` | It [reads its clock by a majority of five rows](bugs/cover-test-misreads.md), so two wrong rows go unseen. It ignored frames while the element was paused, until [no change of encoding paused it](frame-order.md). It is stricter on times that were never drawn, on page errors and on a tile that grows. |
| `web/test/moves.test.js`, against 899ec60 | Its cameras are small. Its limit of 400 ms on listeners' buffers is gone, since it failed on busy cores before any reuse. That limit measured [a delay that was real](bugs/reuse-brings-back-delay.md). `delay.test.js` has the 400 ms for the buffer with which sound starts, and is expected to fail while that bug is open. What the buffer grows to afterwards is the machine's doing, and has no limit. That repair is described by its author. |
| `TestAFaultThatAllNodesShareMakesNoneUnfit` | It no longer has four different keys. That behaviour changed, and `TestOfNodesThatAllHaveDifferentKeysTheFirstStaysReady` has it. |
| `TestTheOneOfTwoRelaysWithAnotherTokenKeyTakesNoLessons` | It must now pass. Its lessons start only once the relay is unfit. |
| `TestARoomOutrunsARouteAboveItsRecordOnceInANodesRun` | The refusal must no longer be final, which was [the bug](bugs/honest-seen-beside-bcdecc3.md). |
| `TestALyingClientMovesARoomOnlyOnce` | It complains until the room has moved, in place of 20 times. |
| `internal/node/leftout_test.go` | Calls are repeated on `unavailable`, as the manual asks of any caller. |
| `TestRoutersReportOfANarrowPathBinds` | It [no longer shows that one report is enough](bugs/narrow-path-test-failed-once.md). |
| `web/test/lib/tab.js` | It takes clones of received tracks, ignores Firefox's cross-origin errors for `/sdk/index.js`, and takes a connection for left once its tracks are disabled. |
| `TestSubscriberDoesNotStartAtAKeyframeWhoseChainIsBroken` | It gives the packet up by hand, so it no longer covers the timer that does. |

## Loosened between 9cdb8be and a952c4fe

A model tester listed 15 checks and 7 promises that had been weakened in that span. This is their state. The model that wrote this table changed rows L2, L4 and L5, and read the others' code without running it.

| # | What had been loosened | State |
| --- | --- | --- |
| L1 | `moves.test.js` waited for the standbys of a member on TURN. | Restored, and a guard. It does not wait for them, and a second case loses their answers. |
| L2 | Pictures lagged the sound by 25 ms, in place of 150. | The 150 ms and the bound of 10 are a guard for a publisher that states its encoder's time. Without that, the first form [is expected to fail](bugs/slow-camera-dated-late.md). |
| L3 | `swing-av1` lost its bound on the longest freeze. | Restored to 2,500 ms. |
| L4 | Under four cores, `recording.test.js` sent 5 frames a second. | Restored. It sends 30 on any machine, and is a guard. |
| L5 | Its lip sync skipped small machines, stalls and the last 300 ms. | **In part.** Stalls of the audio thread are judged again, as a guard. The page's stalls, the last 300 ms and machines of under four cores are judged by a part that [may fail](bugs/recording-briefly-out-of-step.md). |
| L6 | The school's link was not judged around a stall. | **In part.** The downlink has a guard in virtual time. The first form [may fail](bugs/checks-not-proven-steady.md). |
| L7 | The audit excused messages in a split of over 10 s. | It goes by the promised 15 s. |
| L8 | A region's last 20 lessons started 400 ms apart. | Restored. They start at once. |
| L9 | An outage could draw 260 datagrams and 26,800 bytes. | Restored to 245 and 21,360. |
| L10 | `TestThePromisesHoldOnTURN` grew no bond. | Restored, as its part `bonds`. |
| L11 | The cover was told no wrong offset. | Restored for Chromium, and for Firefox in virtual time. **In part:** the case in a real Firefox may fail. |
| L12 | Some tests turned the control channel off. | The main cases also run with it, as guards. Not all do. |
| L13 | A complaint could take 15 turns in place of 12, with three reports lost. | Restored to 12. |
| L14 | The time limits of a lost SYN and of an unmute were deleted. | Restored, as `TestALostSYNCostsAQuarterOfASecond` and `TestAnUnmuteDoesNotWaitForAStalledWebSocket`. |
| L15 | A lane of tests has eight cores in place of four. | Kept. Several tests [still fail on cores with no idle time](ci.md#more-causes-of-chance-failures). |
| W1 | Age assumes that the network device sends at once. | [An open bug](bugs/resends-leave-late.md), with tests that may fail. |
| W2 | Durable has five assumptions. | Kept. [The held call](bugs/held-call-without-deadline.md) and [liars and copies](bugs/removal-beside-liars-or-a-copy.md) are open bugs again, with tests that are expected to fail. |
| W3 | Age assumed a filter that the manual's `docker run` lacked. | That command has the privileges. Without the filter it is part of W1's bug. |
| W4 | A lost zone's lessons move after 1 s, and a deaf zone's half a second later. | Kept. The [final check](final-check.md) of 0.5 allowed 3.5 s for the latter, and was not played again for this table. |
| W5 | A store of five restarts only with all five. | Kept, since four lost a removal. |
| W6 | An event's repeat may differ after a restore. | Kept. The audit now allows that only for the first repeat after the restore, of an event from before it. |
| W7 | A rolling upgrade starts only from the previous release. | Kept. |
